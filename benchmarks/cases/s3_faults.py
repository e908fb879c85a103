"""Load with a held checkpoint and an archive on S3, which has latency, faults or an outage."""

import json
import os
import shutil
import subprocess
import time
from functools import partial

from archive_stores import start_s3_store, verify_archive
from cases.archive import HELD_CHECKPOINT, wait_until_archived
from deployment import NODES, Deployment
from isolated_deployment import ADDRESSES
from measurements import (NORMAL_RATE, REPORT_TIMEOUT_SECONDS, TOURNAMENT_SECONDS, Case, MeasurementOptions,
                          Metrics, run_program, start_reference_cluster, summarize_load)
from named_deployment import HOST_NAMES, NAMESERVERS, NamedDeployment
from s3_proxy import TRANSIENT_FAULTS
from s3_store import AMAZON_PROFILE, S3Store, create_fault_rule
from scenario_run import BYTES_PER_COMMIT, SAMPLE_INTERVAL_SECONDS
from seaweedfs import CLIENT_ENVIRONMENT

# A load of this duration at NORMAL_RATE exceeds the budget, so it needs the archive.
SHORT_LOAD_SECONDS = 40
SHORT_LOAD_BUDGET = "1GB"


class NamedS3Deployment(NamedDeployment):
    """The endpoint of the archive is a host name."""

    def start_other_services(self) -> None:
        super().start_other_services()
        os.environ.update(CLIENT_ENVIRONMENT)
        store = S3Store(self, ADDRESSES["client"], settings=AMAZON_PROFILE)
        self.archive_url = store.url.replace(ADDRESSES["client"], HOST_NAMES["client"])
        self.write_config()


def start_load(deployment: Deployment, options: MeasurementOptions, rate: int,
               seconds: int) -> subprocess.Popen[str]:
    return deployment.start_command("bench", f"--rate={rate}", "--json", HELD_CHECKPOINT,
                                    f"--duration={seconds}s", *options.list_bench_options())


def summarize_run(deployment: Deployment, bench: subprocess.Popen[str]) -> Metrics:
    def get_peak_resident_mib(node: str) -> float:
        with open(f"/proc/{deployment.get_pid(node)}/status") as status:
            return int(status.read().partition("VmHWM:")[2].split()[0]) / 1024

    output = bench.communicate(timeout=REPORT_TIMEOUT_SECONDS)[0]
    assert bench.returncode == 0, f"`rwal bench` has exit_status={bench.returncode}"
    report = json.loads(output)
    return {**summarize_load(report), "refused": report["refused_count"],
            "resident_mib": max(map(get_peak_resident_mib, NODES))}


def measure_load(deployment: Deployment, options: MeasurementOptions, rate: int, seconds: int) -> Metrics:
    """`max_lag_s` is the most unarchived history, in seconds of load."""
    bench = start_load(deployment, options, rate, seconds)
    max_lag = 0
    while bench.poll() is None:
        status = deployment.get_status()
        max_lag = max(max_lag, status["commit_lsn"] - status["archived_lsn"])
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    return summarize_run(deployment, bench) | {"max_lag_s": max_lag / rate}


def measure_catch_up(options: MeasurementOptions) -> Metrics:
    """The store fails for the first quarter of the load.

    `archive_MB/s` is the rate from the archive's first progress until half of the backlog is left.
    """
    seconds = options.get_seconds(40)
    with (start_s3_store(options) as store,
          start_reference_cluster(options, cluster_options=[f"--set=archive_url={store.url}"]) as deployment):
        store.update_settings(fault_rules=[create_fault_rule(["SlowDown"], probability=1)])
        end_time = time.monotonic() + seconds
        bench = start_load(deployment, options, options.get_rate(), seconds)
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
    with (start_s3_store(options) as store,
          start_reference_cluster(options, cluster_options=[f"--set=archive_url={store.url}"]) as deployment):
        rule = create_fault_rule(TRANSIENT_FAULTS, probability=fault_probability)
        store.update_settings(fault_rules=[rule] if fault_probability else [])
        metrics = measure_load(deployment, options, options.get_rate(),
                               options.get_seconds(TOURNAMENT_SECONDS))
        last_lsn = wait_until_archived(deployment)["commit_lsn"]
        token = deployment.run_command("archive", "digest")
        for node in NODES:
            deployment.kill_node(node)
            shutil.rmtree(deployment.get_data_directory(node))
        start_time = time.monotonic()
        output = run_program(deployment.executable, "restore", f"--config={deployment.config_path}",
                             "--node=n1", "--set=log_name=restored")
        assert f"lsn={last_lsn}" in output, f"`rwal restore` did not reach {last_lsn=}: {output}"
        metrics["restore_s"] = time.monotonic() - start_time
        metrics["verify_s"] = verify_archive(store, token, last_lsn)
        counts = store.get_fault_counts()
        return metrics | {"requests": counts.total(), "faults": counts.total() - counts[""]}


def measure_cold_storage(options: MeasurementOptions) -> Metrics:
    """The marker and the objects of a first load are in cold storage during the measured one."""
    rate = options.get_rate(NORMAL_RATE)
    with (start_s3_store(options) as store,
          start_reference_cluster(options, SHORT_LOAD_BUDGET, [f"--set=archive_url={store.url}"])
          as deployment):
        measure_load(deployment, options, rate, seconds=2)
        wait_until_archived(deployment)
        store.move_to_cold_storage(store.list_keys())
        return measure_load(deployment, options, rate, options.get_seconds(SHORT_LOAD_SECONDS))


def measure_silent_nameserver(options: MeasurementOptions) -> Metrics:
    with start_reference_cluster(options, SHORT_LOAD_BUDGET, (), NamedS3Deployment) as deployment:
        assert isinstance(deployment, NamedS3Deployment)
        # A command resolves the nodes' names when it starts, so each sample of the lag takes longer.
        with deployment.delay_lookups(NAMESERVERS[0]):
            return measure_load(deployment, options, options.get_rate(NORMAL_RATE),
                                options.get_seconds(SHORT_LOAD_SECONDS))


CASES: dict[str, Case] = {
    "s3-catch-up": measure_catch_up,
    "s3-faults": partial(measure_s3_faults, fault_probability=0.05),
    "s3-faults-baseline": partial(measure_s3_faults, fault_probability=0),
    "s3-cold-storage": measure_cold_storage,
    "s3-silent-nameserver": measure_silent_nameserver,
}
