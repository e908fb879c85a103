"""Disturbances after which many TLS handshakes compete for CPU time."""

import json
import subprocess
import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from statistics import mean

from cpu_quota import limit_cpu, measure_core_usage
from deployment import Deployment, JsonObject, has_problem, list_members
from measurements import (NORMAL_RATE, REPORT_TIMEOUT_SECONDS, Case, MeasurementOptions, Metrics,
                          start_reference_cluster)
from timeline import measure_window, select_intervals

PAUSE_SECONDS = 1


def start_load(deployment: Deployment, rate: int, *options: str) -> subprocess.Popen[str]:
    return deployment.start_command("bench", "--json", "--duration=1h", "--timeline-interval=50ms",
                                    f"--rate={rate}", *options)


def finish_load(bench: subprocess.Popen[str]) -> JsonObject:
    bench.terminate()
    output = bench.communicate(timeout=REPORT_TIMEOUT_SECONDS)[0]
    assert bench.returncode == 0, f"`rwal bench` has exit_status={bench.returncode}"
    report: JsonObject = json.loads(output)
    return report


def count_writers(status: JsonObject) -> int:
    return sum(node.get("writer_count") or 0 for node in status["nodes"] if node["node"] == status["primary"])


def read_thread_name(task: Path) -> str:
    """Returns an empty name for a thread that has exited since its directory was listed."""
    try:
        return (task / "comm").read_text().strip()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def get_handshake_cpu_seconds(pids: list[int]) -> float:
    return sum(int((task / "schedstat").read_text().split()[0]) / 1e9
               for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()
               if read_thread_name(task) == "rwal-handshake")


def measure_switchover(options: MeasurementOptions, timeout: str = "3s") -> Metrics:
    connection_count = options.scale_value(2000)
    with start_reference_cluster(replace(options, uses_tls=True)) as deployment:
        bench = start_load(deployment, options.get_rate(10_000), f"--connections={connection_count}",
                           f"--timeout={timeout}")
        deployment.wait_for_commits(options.get_rate(10_000))
        deployment.run_command("switchover", "--timeout=60s")
        time.sleep(options.get_seconds(15))
        report = finish_load(bench)
        return {"refused": report["refused_count"], "unknown": report["unknown_count"],
                "slowest": report["max_outcome_latency_ms"]}


def measure_failover(
    options: MeasurementOptions, connection_count: int = 10_000, timeout: str = "3s"
) -> Metrics:
    """`gap` and `refused` are the engine's. `reconnect_s` runs from the kill until all writers are open.

    A writer reconnects at its next commit, so the fleet's writers commit in turn, each once per second.
    `handshake_cpu_s` is the time of the handshake threads of both sides, which share this machine's cores.
    """
    connection_count = options.scale_value(connection_count)
    with start_reference_cluster(replace(options, uses_tls=True)) as deployment:
        fleet = start_load(deployment, connection_count, f"--connections={connection_count}", "--round-robin",
                           "--timeout=60s")
        deployment.wait_for_status(lambda status: count_writers(status) >= connection_count)
        engine = start_load(deployment, options.get_rate(NORMAL_RATE), "--connections=1", "--writers=64",
                            f"--timeout={timeout}")
        deployment.wait_for_status(lambda status: count_writers(status) >= connection_count + 64)
        old_status = deployment.wait_for_commits(2 * options.get_rate(NORMAL_RATE))
        pids = [fleet.pid, deployment.get_pid(list_members(old_status)[1])]
        initial_cpu_seconds = get_handshake_cpu_seconds(pids)
        start_time = time.time()
        deployment.kill_node(old_status["primary"])
        time.sleep(1)  # The handshakes of `rwal status` must not delay the failover.
        statuses = [deployment.wait_until_replaced(old_status["primary"])]
        while (writer_count := count_writers(statuses[-1])) < connection_count + 64:
            assert time.time() < start_time + REPORT_TIMEOUT_SECONDS, f"only {writer_count=} have reconnected"
            time.sleep(0.5)
            statuses.append(deployment.wait_for_status(bool))
        end_time = time.time()
        cpu_seconds = get_handshake_cpu_seconds(pids) - initial_cpu_seconds
        report = finish_load(engine)
        fleet_report = finish_load(fleet)
        return {"gap": measure_window(report, start_time, end_time)["gap"],
                "refused": report["refused_count"], "fleet_refused": fleet_report["refused_count"],
                "fleet_slowest": fleet_report["max_outcome_latency_ms"],
                "reconnect_s": end_time - start_time, "handshake_cpu_s": cpu_seconds,
                "epochs": statuses[-1]["epoch"] - old_status["epoch"],
                "wrong_statuses": sum(not status["writable"] for status in statuses)}


def measure_cpu_quota(options: MeasurementOptions, node_count: int) -> Metrics:
    """Pauses both members. `resume` is the time in ms from then until the next confirmation."""
    cluster_options = ["--tls", f"--nodes={node_count}"]
    with start_reference_cluster(options, "256MiB", cluster_options) as deployment:
        bench = start_load(deployment, options.get_rate(100), "--connections=1")
        status = deployment.wait_for_commits(2 * options.get_rate(100))
        pids = [deployment.get_pid(node["node"]) for node in status["nodes"]]
        core_count = 1.6 * max(measure_core_usage(pids, seconds=1).values())
        with limit_cpu(pids, core_count) as paused_pids:
            paused_pids.update(map(deployment.get_pid, list_members(status)))
            time.sleep(PAUSE_SECONDS)
            paused_pids.clear()
            start_time = time.time()
            time.sleep(options.get_seconds(15))
            end_time = time.time()
        report = finish_load(bench)
        last_intervals = select_intervals(report, end_time - 2, end_time)
        return {"resume": measure_window(report, start_time, end_time)["resume"], "quota": core_count,
                "final_rate": mean(row["confirmed_per_second"] for row in last_intervals)}


def measure_expiry_warning(options: MeasurementOptions) -> Metrics:
    """The time from the start of a client whose certificate expires in 29 days until the status warns."""
    with start_reference_cluster(replace(options, uses_tls=True), "256MiB") as deployment:
        directory = deployment.config_path.with_name("certs")
        deployment.run_executable("certs", "issue", f"--directory={directory}", "--role=write",
                                  "--name=engine", "--days=29")
        start_time = time.monotonic()
        deployment.start_command("append", f"--tls-ca={directory}/ca.crt",
                                 f"--tls-key={directory}/engine.key",
                                 f"--tls-certificate={directory}/engine.crt")
        deployment.wait_for_status(lambda status: has_problem(status, 'certificate_name="engine"'))
        return {"warning_ms": 1000 * (time.monotonic() - start_time)}


CASES: dict[str, Case] = {
    "tls-switchover": measure_switchover,
    "tls-failover": {"alone": partial(measure_failover, connection_count=1), "fleet": measure_failover},
    "tls-cpu-quota": {f"{count}-nodes": partial(measure_cpu_quota, node_count=count) for count in (3, 5)},
    "client-certificate-expiry": measure_expiry_warning,
}
