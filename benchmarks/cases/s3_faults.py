"""Tournaments with a held checkpoint and an archive on S3, which has latency, faults or an outage."""

import json
import shutil
import subprocess
import time
from functools import partial

from archive_stores import start_s3_store
from deployment import NODES, Deployment
from measurements import (REPORT_TIMEOUT_SECONDS, TOURNAMENT_SECONDS, Case, MeasurementOptions, Metrics,
                          run_program, start_reference_cluster, summarize_load)
from s3_proxy import TRANSIENT_FAULTS
from s3_store import create_fault_rule
from scenario_run import BYTES_PER_COMMIT, SAMPLE_INTERVAL_SECONDS


def start_load(deployment: Deployment, options: MeasurementOptions, seconds: int) -> subprocess.Popen[str]:
    return deployment.start_command(
        "bench", f"--rate={options.get_rate()}", "--json", "--checkpoint-interval=0s",
        f"--duration={options.get_seconds(seconds)}s", *options.list_bench_options())


def summarize_run(deployment: Deployment, bench: subprocess.Popen[str]) -> Metrics:
    def get_peak_resident_mib(node: str) -> float:
        pid = int(deployment.config_path.with_name(f"{node}.pid").read_text())
        with open(f"/proc/{pid}/status") as status:
            return int(status.read().partition("VmHWM:")[2].split()[0]) / 1024

    output = bench.communicate(timeout=REPORT_TIMEOUT_SECONDS)[0]
    assert bench.returncode == 0, f"`rwal bench` has exit_status={bench.returncode}"
    report = json.loads(output)
    return {**summarize_load(report), "refused": report["refused_count"],
            "resident_mib": max(map(get_peak_resident_mib, NODES))}


def measure_catch_up(options: MeasurementOptions) -> Metrics:
    """The store fails for the first quarter of the load.

    `archive_MB/s` is the rate from the archive's first progress until half of the backlog is left.
    """
    seconds = options.get_seconds(40)
    with (start_s3_store(options) as store,
          start_reference_cluster(options, cluster_options=[f"--set=archive_url={store.url}"]) as deployment):
        store.update_settings(fault_rules=[create_fault_rule(["SlowDown"], probability=1)])
        end_time = time.monotonic() + seconds
        bench = start_load(deployment, options, 40)
        time.sleep(seconds / 4)
        outage_lsn = deployment.get_status()["archived_lsn"]
        store.update_settings(fault_rules=[])
        first = last = deployment.wait_for_status(lambda status: status["archived_lsn"] > outage_lsn)
        start_time = time.monotonic()
        backlog = first["commit_lsn"] - first["archived_lsn"]
        while time.monotonic() < end_time and last["commit_lsn"] - last["archived_lsn"] > backlog / 2:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            last = deployment.get_status()
        rate = (last["archived_lsn"] - first["archived_lsn"]) / (time.monotonic() - start_time)
        return summarize_run(deployment, bench) | {"archive_MB/s": rate * BYTES_PER_COMMIT / 1e6}


def measure_s3_faults(options: MeasurementOptions, fault_probability: float) -> Metrics:
    """`max_lag_s` is the most unarchived history, in seconds of load."""
    with start_s3_store(options) as store:
        settings = [f"--set=archive_url={store.url}"]
        with start_reference_cluster(options, cluster_options=settings) as deployment:
            rule = create_fault_rule(TRANSIENT_FAULTS, probability=fault_probability)
            store.update_settings(fault_rules=[rule] if fault_probability else [])
            bench = start_load(deployment, options, TOURNAMENT_SECONDS)
            max_lag = 0
            while bench.poll() is None:
                status = deployment.get_status()
                max_lag = max(max_lag, status["commit_lsn"] - status["archived_lsn"])
                time.sleep(SAMPLE_INTERVAL_SECONDS)
            metrics = summarize_run(deployment, bench) | {"max_lag_s": max_lag / options.get_rate()}
            last_lsn = deployment.get_status()["commit_lsn"]
            deployment.wait_for_status(lambda status: status["archived_lsn"] == last_lsn)
            for node in NODES:
                deployment.kill_node(node)
                shutil.rmtree(deployment.get_data_directory(node))
            for command, *arguments in (
                ("verify", store.url),
                ("restore", f"--config={deployment.config_path}", "--node=n1", "--set=log_name=restored"),
            ):
                start_time = time.monotonic()
                output = run_program(deployment.executable, command, *arguments)
                assert f"lsn={last_lsn}" in output, f"`rwal {command}` did not reach {last_lsn=}: {output}"
                metrics[f"{command}_s"] = time.monotonic() - start_time
        counts = store.get_fault_counts()
        return metrics | {"requests": counts.total(), "faults": counts.total() - counts[""]}


CASES: dict[str, Case] = {
    "s3-catch-up": measure_catch_up,
    "s3-faults": partial(measure_s3_faults, fault_probability=0.05),
    "s3-faults-baseline": partial(measure_s3_faults, fault_probability=0),
}
