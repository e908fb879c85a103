"""An engine beside a client that uses too many writers or too much bandwidth."""

import json
import subprocess

from deployment import NODES, Deployment, JsonObject, has_problem, wait_until
from measurements import (REPORT_TIMEOUT_SECONDS, Case, MeasurementOptions, Metrics, start_reference_cluster,
                          summarize_load)

MAX_WRITER_COUNT = 16_384


def start_bench(deployment: Deployment, writer_count: int, rate: int, *options: str) -> subprocess.Popen[str]:
    """Returns once the primary serves the writers of the process. SIGTERM ends its load."""
    def count_writers() -> int:
        clients = json.loads(deployment.run_command("client", "list", "--json", "--timeout=30s"))
        return sum(client["writers"] for client in clients if client["process_id"] == process.pid)

    process = deployment.start_command("bench", f"--writers={writer_count}", "--connections=2",
                                       f"--rate={rate}", "--duration=1h", "--json", *options)
    wait_until(lambda: count_writers() >= min(writer_count, MAX_WRITER_COUNT))
    return process


def measure_engine(deployment: Deployment, other_client: subprocess.Popen[str], *options: str) -> Metrics:
    """Runs the engine's load, and then stops `other_client`. `named` is 1 if status names that client."""
    engine_report = json.loads(deployment.run_command("bench", "--connections=1", "--json", *options))
    status, history = deployment.get_status(), deployment.run_command("history")
    other_client.terminate()
    for node in NODES:  # Lets its verification finish soon.
        deployment.inject_fault(node, "--bandwidth=1000MB")
    report: JsonObject = json.loads(other_client.communicate(timeout=REPORT_TIMEOUT_SECONDS)[0])
    # It verifies the outcomes of its evicted and refused writers against the log.
    assert other_client.returncode == 0, f"`rwal bench` has exit_status={other_client.returncode}"
    return {"refused": 0, "unknown": 0, **summarize_load(engine_report),
            "other_k/s": report["confirmed_per_second"] / 1000,
            "other_overloaded": report["refusal_counts"].get("overloaded", 0),
            "named": int(has_problem(status, f"process_id={other_client.pid}")),
            "slow_changes": history.count("has a slow"),
            "epoch": status["epoch"]}


def measure_excess_writers(options: MeasurementOptions) -> Metrics:
    with start_reference_cluster(options, "1GB") as deployment:
        other_client = start_bench(deployment, 40_000, options.get_rate(40_000))
        return measure_engine(deployment, other_client, "--writers=64", "--rate=2000",
                              f"--duration={options.get_seconds(25)}s")


def measure_leaked_writers(options: MeasurementOptions) -> Metrics:
    with start_reference_cluster(options, "1GB") as deployment:
        other_client = start_bench(deployment, MAX_WRITER_COUNT, 1)
        return measure_engine(deployment, other_client, "--writers=64", f"--rate={options.get_rate(40_000)}",
                              f"--duration={options.get_seconds(10)}s")


def measure_heavy_client(options: MeasurementOptions) -> Metrics:
    """The heavy client offers twice the bandwidth of the disks, and the light one needs 1% of it."""
    with start_reference_cluster(options, "1GB") as deployment:
        other_client = start_bench(deployment, 8000, options.scale_value(77_000))
        for node in NODES:
            deployment.inject_fault(node, f"--bandwidth={options.scale_value(30)}MB")
        return measure_engine(deployment, other_client, f"--rate={options.scale_value(385)}",
                              f"--duration={options.get_seconds(20)}s")


CASES: dict[str, Case] = {"excess-writers": measure_excess_writers, "leaked-writers": measure_leaked_writers,
                          "heavy-client": measure_heavy_client}
