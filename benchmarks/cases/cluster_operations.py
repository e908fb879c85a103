"""Changes of a cluster under the platform load, with and without its hot log.

The consumers lag, so that a node retains about 1.5 GB. In the `-growing` case they hold all commits, and
every volume grows throughout. The latencies cover the task, and every commit is verified.
`imbalance` is the highest bytes per second of a node divided by the mean, without the hot log's nodes.
`--scale` also scales the number of logs.
"""

import json
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from statistics import mean, median

from cases.many_logs import HOT_LOG_RATE, ZIPF_RATE
from deployment import Deployment, JsonObject, wait_until
from epoch_changes import EpochChange, list_quantiles, read_epoch_changes
from etcd_control import run_etcdctl
from many_logs import (add_node, append_to_log, create_logs, get_cluster_status, list_catalog_keys, list_logs,
                       replace_etcd_member)
from measurements import (REPORT_TIMEOUT_SECONDS, Case, MeasurementOptions, Metrics, format_metric,
                          start_reference_cluster, summarize_load)
from timeline import get_latency_ms, list_p99_latencies, select_intervals

RETENTION_SECONDS = 22  # Of a node among twelve.
# Of steady load before a task.
LEAD_SECONDS = 5
BASELINE_SECONDS = 3
POLL_SECONDS = 0.5
REPLACEMENT_DELAY_SECONDS = 5
# The rates in the status cover up to 10 s.
SETTLING_SECONDS = 10


@dataclass(frozen=True)
class LoadedCluster:
    deployment: Deployment
    options: MeasurementOptions
    logs: dict[str, JsonObject]  # At the start of the task.
    hot_log: str | None

    def list_busiest_logs(self) -> list[JsonObject]:
        return sorted(self.logs.values(), key=lambda log: -float(log["bytes_per_second"]))

    def select_node(self) -> str:
        """Returns a node that is neither the controller nor one of the hot log."""
        excluded = self.logs[self.hot_log]["replicas"] if self.hot_log else []
        return next(node for node in ("n5", "n6", "n8", "n9") if node not in excluded)

    def measure_wait(self, predicate: Callable[[JsonObject], object]) -> float:
        """Returns the seconds until `predicate` accepts the status."""
        start_time = time.monotonic()
        wait_until(lambda: predicate(json.loads(self.deployment.run_command("cluster", "status", "--json"))),
                   POLL_SECONDS)
        return time.monotonic() - start_time

    def measure_imbalance(self, status: JsonObject) -> float:
        excluded = list_logs(self.deployment)[self.hot_log]["replicas"] if self.hot_log else []
        rates: list[float] = [node["bytes_per_second"] for node in status["nodes"]
                              if node["node"] not in excluded]
        return max(rates) / mean(rates)


def count_replicas(status: JsonObject, name: str) -> int:
    """Omits the initial log."""
    return int(next(node["replica_count"] for node in status["nodes"] if node["node"] == name)) - 1


def is_redundant(status: JsonObject) -> bool:
    return not status["moves"] and not status["cannot_fail_over_count"]


def measure_command(deployment: Deployment, *arguments: str) -> float:
    start_time = time.monotonic()
    deployment.run_command(*arguments)
    return time.monotonic() - start_time


def create_more_logs(cluster: LoadedCluster) -> Metrics:
    times = [1000 * measure_command(cluster.deployment, "log", "create", f"new-{index}")
             for index in range(20)]
    return {"create_ms": (median(times), max(times))}


def create_many_logs(cluster: LoadedCluster) -> Metrics:
    names = [f"many-{index}" for index in range(cluster.options.scale_value(1000))]
    return {"create_s": measure_command(cluster.deployment, "log", "create", "--timeout=60s", *names)}


def add_three_nodes(cluster: LoadedCluster) -> Metrics:
    """`converged_s` is the time of the last change of the catalog."""
    start_time = change_time = time.monotonic()
    for number in 10, 11, 12:
        add_node(cluster.deployment, number, rack=f"rack{number - 9}")
    generation = 0
    while time.monotonic() < change_time + SETTLING_SECONDS:
        time.sleep(2 * POLL_SECONDS)
        status = get_cluster_status(cluster.deployment)
        if status["moves"] or status["catalog_generation"] != generation:
            change_time, generation = time.monotonic(), status["catalog_generation"]
    return {"converged_s": change_time - start_time, "imbalance": cluster.measure_imbalance(status),
            "new_replicas": [count_replicas(status, f"n{number}") for number in (10, 11, 12)]}


def drain_node(cluster: LoadedCluster) -> Metrics:
    """`MB/s` is what the node's logs held at the start, divided by the time: the rate beyond their growth."""
    node = cluster.select_node()
    held_bytes = sum(log["held_bytes"] for log in cluster.logs.values() if node in log["replicas"])
    seconds = measure_command(cluster.deployment, "node", "drain", f"--node={node}", "--wait")
    return {"drain_s": seconds, "GB": held_bytes / 1e9, "MB/s": held_bytes / 1e6 / seconds}


def lose_node(cluster: LoadedCluster) -> Metrics:
    node = cluster.select_node()
    cluster.deployment.kill_node(node)
    time.sleep(REPLACEMENT_DELAY_SECONDS)
    return {"redundant_s": cluster.measure_wait(
        lambda status: count_replicas(status, node) == 0 and is_redundant(status))}


def reboot_node(cluster: LoadedCluster) -> Metrics:
    """No replica moves unless the catalog changes. In a tournament, the hot log's primary restarts."""
    node = cluster.logs[cluster.hot_log]["primary"] if cluster.hot_log else cluster.select_node()
    generation = get_cluster_status(cluster.deployment)["catalog_generation"]
    cluster.deployment.kill_node(node)
    time.sleep(2)
    cluster.deployment.start_node(node)
    seconds = cluster.measure_wait(is_redundant)
    return {"redundant_s": seconds,
            "catalog_changes": get_cluster_status(cluster.deployment)["catalog_generation"] - generation}


def start_tournament(cluster: LoadedCluster) -> Metrics:
    """The latencies are those of the other logs, and `hot_p99` is that of the new one."""
    def count_roles() -> int:
        return sum(node["primary_count"] + node["standby_count"]
                   for node in get_cluster_status(cluster.deployment)["nodes"] if node["node"] in members)

    create_logs(cluster.deployment, "hot")
    hot_log = list_logs(cluster.deployment)["hot"]
    members = [hot_log["primary"], *hot_log["standbys"]]
    role_counts: list[float] = [count_roles()]
    bench = cluster.deployment.start_command(
        "bench", "--json", "--log=hot", "--writers=64", "--connections=2", "--duration=20s",
        f"--rate={cluster.options.scale_value(HOT_LOG_RATE)}")
    for _ in range(4):
        time.sleep(5)
        role_counts.append(count_roles())
    return {"roles": role_counts, "hot_p99": get_latency_ms(read_report(bench), "p99")}


def move_all_replicas(cluster: LoadedCluster) -> Metrics:
    """Drains the nodes of the busiest log but the hot one, while new clients commit to a log on those."""
    nodes = next(log for log in cluster.list_busiest_logs() if log["log"] != cluster.hot_log)["replicas"]
    names = [f"new-{index}" for index in range(32)]
    create_logs(cluster.deployment, *names)
    logs = list_logs(cluster.deployment)
    name = max(names, key=lambda name: len(set(logs[name]["replicas"]) & set(nodes)))
    start_time = time.monotonic()
    for node in nodes:
        cluster.deployment.run_command("node", "drain", f"--node={node}")

    def is_drained(status: JsonObject) -> bool:
        append_to_log(cluster.deployment, name, "record")
        return is_redundant(status) and not any(count_replicas(status, node) for node in nodes)

    cluster.measure_wait(is_drained)
    return {"drain_s": time.monotonic() - start_time}


def kill_controller(cluster: LoadedCluster) -> Metrics:
    """The controller n1 is down for the rest of a drain."""
    node = cluster.select_node()
    cluster.deployment.run_command("node", "drain", f"--node={node}")
    time.sleep(1)
    cluster.deployment.kill_node("n1")
    return {"drain_s": 1 + cluster.measure_wait(lambda status: count_replicas(status, node) == 0)}


def replace_member(cluster: LoadedCluster) -> Metrics:
    start_time = time.monotonic()
    replace_etcd_member(cluster.deployment)
    return {"followed_s": time.monotonic() - start_time}


def slow_all_disks(cluster: LoadedCluster) -> Metrics:
    """`cause_s` is the time until the status names flushes of 6 ms, which no failover avoids."""
    times = [1000 * measure_command(cluster.deployment, "cluster", "status") for _ in range(5)]
    for node in get_cluster_status(cluster.deployment)["nodes"]:
        cluster.deployment.inject_fault(node["node"], "--flush-delay=6ms")
    seconds = cluster.measure_wait(lambda status: any(
        group["cause"] == "disk" and group["p99_ms"] > 10 for group in status["slow_commits"][:1]))
    return {"status_ms": (median(times), max(times)), "cause_s": seconds,
            "lines": cluster.deployment.run_command("cluster", "status").count("\n")}


def read_report(bench: subprocess.Popen[str]) -> JsonObject:
    report: JsonObject = json.loads(bench.communicate(timeout=REPORT_TIMEOUT_SECONDS)[0])
    assert bench.returncode == 0, f"`rwal bench` has exit_status={bench.returncode}"
    return report


def print_timeline(report: JsonObject, start_time: float, end_time: float,
                   changes: list[EpochChange]) -> None:
    """Prints each second's p99 and slowest commit, and the number, duration and causes of epoch changes."""
    intervals = select_intervals(report, start_time, end_time)
    counts = Counter(int(change.phase_ends_ms[-1] // 1000) for change in changes)
    print("p99/max/epoch_changes:", *(
        f"{get_latency_ms(interval, 'p99'):.1f}/{get_latency_ms(interval, 'max'):.0f}/{counts[index]}"
        for index, interval in enumerate(intervals) if interval["offered_per_second"]), file=sys.stderr)
    if changes:
        durations = list_quantiles([change.phase_ends_ms[-1] - change.phase_ends_ms[0] for change in changes])
        print(f"change_ms={format_metric(durations)}", dict(Counter(change.cause for change in changes)),
              file=sys.stderr)


def measure_task(options: MeasurementOptions, task: Callable[[LoadedCluster], Metrics], hot_log_rate: int,
                 node_count: int = 12, retains_commits: bool = True, is_growing: bool = False) -> Metrics:
    log_count = options.scale_value(1000)
    retention_seconds = (options.seconds or RETENTION_SECONDS * node_count // 12) if retains_commits else 0
    start_seconds = retention_seconds + (0 if is_growing else LEAD_SECONDS)
    cluster_options = ["--tls", f"--nodes={node_count}", "--racks=3", f"--logs={log_count}",
                       f"--etcd-members={3 if task is replace_member else 1}",
                       f"--set=node_budget={options.scale_value(20_000)}MB",
                       f"--set=replacement_delay={REPLACEMENT_DELAY_SECONDS if task is lose_node else 600}s"]
    with start_reference_cluster(options, "16GB", cluster_options) as deployment:
        bench = deployment.start_command(
            "bench", "--json", f"--logs={log_count}", "--clients=4", f"--rate={options.get_rate(ZIPF_RATE)}",
            f"--hot-log-rate={options.scale_value(hot_log_rate)}", "--duration=10m",
            f"--warmup={start_seconds}s", f"--checkpoint-interval={0 if is_growing else 1}s",
            f"--checkpoint-lag={retention_seconds}s")
        wait_until(lambda: any(log["commit_lsn"] for log in list_logs(deployment).values()), POLL_SECONDS)
        time.sleep(start_seconds)
        logs = list_logs(deployment)
        busiest_log = max(logs, key=lambda name: float(logs[name]["bytes_per_second"]))
        hot_log = busiest_log if hot_log_rate else None
        start_time = time.time()
        metrics = task(LoadedCluster(deployment, options, logs, hot_log))
        end_time = time.time()
        bench.send_signal(signal.SIGINT)
        report = read_report(bench)
        changes = read_epoch_changes(deployment, start_time, end_time)
    print_timeline(report, start_time, end_time, changes)
    baseline = select_intervals(report, start_time - BASELINE_SECONDS, start_time)
    return metrics | summarize_load(report) | {
        "worst_log_p99": report["worst_log_p99_ms"] or float("inf"), "max": get_latency_ms(report, "max"),
        "p99_before": median(list_p99_latencies(baseline)), "epoch_changes": len(changes)}


def measure_log_churn(options: MeasurementOptions) -> Metrics:
    """Creates and deletes 100,000 logs on three idle nodes. Each list has the first and the last round."""
    def run_round() -> tuple[float, float, float]:
        create_logs(deployment, *names)
        logs = list_logs(deployment)
        list(executor.map(lambda name: deployment.run_command(
            "log", "delete", name, f"--log-id={logs[name]['log_id']}", "--timeout=60s"), names))
        process_directory = Path(f"/proc/{deployment.get_pid('n1')}")
        page_count = int((process_directory / "statm").read_text().split()[1])
        return (page_count * os.sysconf("SC_PAGE_SIZE") / 2**20, len(os.listdir(process_directory / "fd")),
                len(list_catalog_keys(deployment)))

    names = [f"log-{index}" for index in range(100)]
    with (start_reference_cluster(options, cluster_options=["--set=node_budget=2GB"]) as deployment,
          ThreadPoolExecutor(4) as executor):
        rounds = [run_round() for _ in range(options.scale_value(1000))]
        etcd_status = json.loads(run_etcdctl(deployment, "endpoint", "status", "--write-out=json"))
    return {"etcd_mib": etcd_status[0]["Status"]["dbSize"] / 2**20,
            **{name: [first, last] for name, first, last
               in zip(("resident_mib", "descriptors", "etcd_keys"), rounds[0], rounds[-1])}}


TASKS = {
    "create": partial(measure_task, task=create_more_logs, retains_commits=False),
    "create-many": partial(measure_task, task=create_many_logs, retains_commits=False),
    "add": partial(measure_task, task=add_three_nodes, node_count=9),
    "drain": partial(measure_task, task=drain_node),
    "loss": partial(measure_task, task=lose_node),
    "reboot": partial(measure_task, task=reboot_node),
    "move-all": partial(measure_task, task=move_all_replicas),
    "controller": partial(measure_task, task=kill_controller),
    "etcd-member": partial(measure_task, task=replace_member, retains_commits=False),
    "status": partial(measure_task, task=slow_all_disks, retains_commits=False),
}
CASES: dict[str, Case] = {
    **{f"cluster-{name}": partial(measure, hot_log_rate=0) for name, measure in TASKS.items()},
    **{f"cluster-{name}-tournament": partial(measure, hot_log_rate=HOT_LOG_RATE)
       for name, measure in TASKS.items()},
    **{f"cluster-{name}-growing": partial(TASKS[name], hot_log_rate=0, is_growing=True)
       for name in ("add", "drain", "loss", "reboot", "move-all", "controller")},
    "log-churn": measure_log_churn,
    "cluster-hot-log": partial(measure_task, task=start_tournament, hot_log_rate=0, retains_commits=False),
}
