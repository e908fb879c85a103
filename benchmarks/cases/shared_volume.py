"""What the logs of one volume do to each other, with TLS and reference disks.

Each node has the replicas and the Zipf load of one node of `platform`. `worst_log_p99` and `refused` are of
that load. `--scale` also scales the number of logs and `node_budget`.
"""

import json
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from deployment import NODES, Deployment, JsonObject, wait_until
from many_logs import append_to_log, create_logs, wait_for_logs
from measurements import (NORMAL_RATE, PEAK_RATE, REPORT_TIMEOUT_SECONDS, Case, MeasurementOptions, Metrics,
                          start_reference_cluster, summarize_load)
from node_metrics import read_node_metrics, wait_for_volume_prewriting

LOG_COUNT = 250
ZIPF_RATE = 87_500
NODE_BUDGET_BYTES = 4 * 10**9
HELD_LOG_COUNT = 50
BULK_COMMIT_BYTES = 64 * 1024


def get_node_budget(options: MeasurementOptions) -> int:
    return max(options.scale_value(NODE_BUDGET_BYTES), 2**28)


def wait_until_redundant(deployment: Deployment) -> dict[str, JsonObject]:
    return wait_for_logs(deployment, lambda log: log["writable"] and log["can_fail_over"])


@contextmanager
def start_shared_cluster(options: MeasurementOptions, node_count: int = 3) -> Iterator[Deployment]:
    cluster_options = ["--tls", f"--nodes={node_count}", "--racks=3",
                       f"--logs={options.scale_value(LOG_COUNT)}",
                       f"--set=node_budget={get_node_budget(options)}B"]
    with start_reference_cluster(options, "4GB", cluster_options) as deployment:
        wait_until_redundant(deployment)
        wait_for_volume_prewriting(deployment.config_path, [f"n{index + 1}" for index in range(node_count)])
        yield deployment


def start_zipf_load(
    deployment: Deployment, options: MeasurementOptions, *arguments: str
) -> subprocess.Popen[str]:
    """Returns when the load has started."""
    process = deployment.start_process(
        deployment.executable, "bench", f"--config={deployment.config_path}", "--json", "--duration=1h",
        f"--logs={options.scale_value(LOG_COUNT)}", f"--rate={options.get_rate(ZIPF_RATE)}", *arguments,
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert process.stderr and any("starting the load" in line for line in process.stderr)
    return process


def start_retained_load(deployment: Deployment, options: MeasurementOptions) -> subprocess.Popen[str]:
    """Never checkpoints. Returns after 2 GB at the peak rate, which the reported latency omits."""
    fill_seconds = options.get_seconds(10)
    load = start_zipf_load(deployment, options, "--checkpoint-interval=0s", "--clients=2",
                           f"--start-rate={options.scale_value(PEAK_RATE)}",
                           f"--start-duration={fill_seconds}s", f"--warmup={fill_seconds + 1}s")
    time.sleep(fill_seconds + 1)
    return load


def start_bulk_load(deployment: Deployment, *arguments: str) -> subprocess.Popen[str]:
    create_logs(deployment, "bulk")
    return deployment.start_command(
        "bench", "--json", "--log=bulk", "--duration=1h", "--closed-loop=128", "--connections=2",
        "--min-records=1", "--max-records=1", f"--record-size={BULK_COMMIT_BYTES}B", *arguments)


def stop_load(process: subprocess.Popen[str]) -> JsonObject:
    process.send_signal(signal.SIGINT)
    output, errors = process.communicate(timeout=REPORT_TIMEOUT_SECONDS)
    assert process.returncode == 0, f"`rwal bench` has exit_status={process.returncode}: {errors}"
    report: JsonObject = json.loads(output)
    return report


def summarize_zipf_load(report: JsonObject) -> Metrics:
    return {"refused": 0, **summarize_load(report), "epoch_changes": report["epoch_change_count"],
            "worst_log_p99": report["worst_log_p99_ms"] or float("inf")}


def summarize_bulk_load(report: JsonObject) -> Metrics:
    return {"bulk_MB/s": report["confirmed_per_second"] * BULK_COMMIT_BYTES / 1e6,
            "bulk_MB": report["confirmed_count"] * BULK_COMMIT_BYTES / 1e6,
            "bulk_log_full": report["refusal_counts"].get("log_full", 0)}


def measure_bulk_log(options: MeasurementOptions, checkpoint_interval: str) -> Metrics:
    """A closed loop of 64 KiB commits saturates one more log. Without checkpoints it fills that log."""
    with start_shared_cluster(options) as deployment:
        load = start_zipf_load(deployment, options)
        bulk_load = start_bulk_load(deployment, f"--checkpoint-interval={checkpoint_interval}")
        time.sleep(options.get_seconds(15))
        return summarize_zipf_load(stop_load(load)) | summarize_bulk_load(stop_load(bulk_load))


def measure_initial_log(options: MeasurementOptions) -> Metrics:
    """The initial log has normal traffic. Its flushes take turns with those of the volume."""
    with start_shared_cluster(options) as deployment:
        load = start_zipf_load(deployment, options)
        report = json.loads(deployment.run_command(
            "bench", "--json", "--writers=64", "--connections=2",
            f"--rate={options.scale_value(NORMAL_RATE)}", f"--duration={options.get_seconds(10)}s"))
        initial_metrics = {f"initial_{name}": value for name, value in summarize_load(report).items()}
        return summarize_zipf_load(stop_load(load)) | initial_metrics


def measure_held_logs(options: MeasurementOptions) -> Metrics:
    """50 more logs never checkpoint, while the others overwrite the volume five times."""
    names = [f"held-{index + 1}" for index in range(options.scale_value(HELD_LOG_COUNT))]
    records: dict[str, list[str]] = {name: [] for name in names}

    def get_appended_bytes() -> float:
        return read_node_metrics(deployment.config_path, "n1")["rwal_volume_appended_bytes_total"]

    with start_shared_cluster(options) as deployment:
        create_logs(deployment, *names)
        load = start_zipf_load(deployment, options)
        bulk_load = start_bulk_load(deployment)
        for pass_count in range(1, 6):
            for name in names:
                records[name].append(f"{name} in pass {pass_count}")
                append_to_log(deployment, name, records[name][-1])
            wait_until(lambda: get_appended_bytes() >= pass_count * get_node_budget(options), 1)
        metrics = summarize_zipf_load(stop_load(load)) | summarize_bulk_load(stop_load(bulk_load))
        for node in NODES:
            for name in names:
                assert deployment.read_records(f"--log={name}", f"--node={node}") == records[name]
        sizes = [(deployment.get_data_directory(node) / "volume").stat().st_size for node in NODES]
        return metrics | {"volume_MB": max(sizes) / 1e6}


def read_peak_resident_mib(deployment: Deployment, node: str) -> float:
    with open(f"/proc/{deployment.get_pid(node)}/status") as lines:
        return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM:")) / 1024


def measure_restart(options: MeasurementOptions, has_load: bool) -> Metrics:
    """`synchronized` is the time from the start of a node that was down for 3 s until no log lacks it."""
    with start_shared_cluster(options) as deployment:
        load = start_zipf_load(deployment, options, "--timeout=30s")
        time.sleep(options.get_seconds(5))
        if not has_load:
            stop_load(load)
        deployment.kill_node("n2")
        time.sleep(options.get_seconds(3))
        wait_for_logs(deployment, lambda log: log["writable"] and not log["can_fail_over"])
        start_time, start_unix_time = time.monotonic(), time.time()
        deployment.start_node("n2")
        wait_until_redundant(deployment)
        metrics: Metrics = {"synchronized": 1000 * (time.monotonic() - start_time),
                            "resident_mib": read_peak_resident_mib(deployment, "n2")}
        if has_load:
            report = stop_load(load)
            metrics["refused"] = report["refused_count"]
            metrics["p99_by_second"] = [
                row["latency_ms"]["p99"] for row in report["timeline"] if row["latency_ms"]["p99"]
                and report["start_unix_seconds"] + row["start_seconds"] + 1 > start_unix_time]
        return metrics


def measure_backlog(options: MeasurementOptions) -> Metrics:
    """A node misses 2 GB that no log releases, and returns with a disk of 300 MB/s."""
    with start_shared_cluster(options) as deployment:
        deployment.kill_node("n2")
        wait_for_logs(deployment, lambda log: log["writable"] and not log["can_fail_over"])
        load = start_retained_load(deployment, options)
        start_time = time.monotonic()
        deployment.start_node("n2", "--set=disk_model.bandwidth=300MB")
        wait_until_redundant(deployment)
        metrics: Metrics = {"synchronized": 1000 * (time.monotonic() - start_time),
                            "resident_mib": [read_peak_resident_mib(deployment, node) for node in NODES]}
        return summarize_zipf_load(stop_load(load)) | metrics


def measure_drain(options: MeasurementOptions) -> Metrics:
    """No log checkpoints. `copy_MB/s` counts only what the drained node held at the start."""
    with start_shared_cluster(options, node_count=6) as deployment:
        load = start_retained_load(deployment, options)
        used_bytes = read_node_metrics(deployment.config_path, "n1")["rwal_node_used_bytes"]
        start_time = time.monotonic()
        deployment.run_command("node", "drain", "--node=n1", "--wait", "--timeout=60s")
        seconds = time.monotonic() - start_time
        return summarize_zipf_load(stop_load(load)) | {"copied_MB": used_bytes / 1e6,
                                                       "copy_MB/s": used_bytes / 1e6 / seconds}


CASES: dict[str, Case] = {
    "volume-bulk": {"saturate": partial(measure_bulk_log, checkpoint_interval="2s"),
                    "fill": partial(measure_bulk_log, checkpoint_interval="0s")},
    "volume-initial-log": measure_initial_log,
    "volume-held-logs": measure_held_logs,
    "volume-restart": {"idle": partial(measure_restart, has_load=False),
                       "load": partial(measure_restart, has_load=True)},
    "volume-backlog": measure_backlog,
    "volume-drain": measure_drain,
}
