"""Runs `rwal::Cluster`, the benchmark and the example wallet on many logs."""

import json
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from deployment import BUILD_DIRECTORY, SOURCE_DIRECTORY, wait_until
from engine_instances import WALLET, run_engine_command, start_wallet

CLUSTER_OPTIONS = "--nodes=4", "--racks=3", "--set=node_budget=256MiB"


def get_log_status(deployment, log_name):
    return json.loads(deployment.run_command("status", "--json", "--timeout=30s", f"--log={log_name}"))


def wait_for_payouts(instances):
    sizes = {instance: instance.get_acknowledged_bytes() + 500 for instance in instances}
    wait_until(lambda: all(instance.get_acknowledged_bytes() >= size for instance, size in sizes.items()))


def test_cluster_client_on_running_cluster(deployment):
    deployment.start_cluster(*CLUSTER_OPTIONS, "--logs=8", "--tls")
    result = run_engine_command(deployment, BUILD_DIRECTORY / "bin/cluster_client_test")
    assert result.returncode == 0, result.stdout + result.stderr


def test_sixteen_wallets_pass_their_audits_through_a_killed_node(deployment):
    log_names = [f"log-{number}" for number in range(1, 17)]
    deployment.start_cluster(*CLUSTER_OPTIONS, f"--logs={len(log_names)}")
    instances = [start_wallet(deployment, name, f"--log={name}", rate=200) for name in log_names]
    wait_for_payouts(instances)
    primaries = Counter(get_log_status(deployment, name)["primary"] for name in log_names)
    deployment.kill_node(primaries.most_common(1)[0][0])
    wait_for_payouts(instances)
    for name, instance in zip(log_names, instances):
        report = instance.stop_load()
        assert report["confirmed_count"] == report["offered_count"], name
        result = run_engine_command(deployment, WALLET, "audit", "--timeout=30s", f"--log={name}",
                                    f"--database={name}.db", f"--acknowledgments={name}.payouts")
        assert result.returncode == 0, result.stderr
        payout_count = instance.acknowledgment_path.read_bytes().count(b"\n")
        assert re.findall(r"(\d+) payouts found", result.stdout) == [str(payout_count)]


def test_bench_verifies_every_log_and_removes_its_consumers(deployment):
    deployment.start_cluster(*CLUSTER_OPTIONS, "--logs=8")
    options = "bench", "--rate=2000", "--hot-log-rate=2000", "--clients=2", "--duration=1s", "--timeout=60s"
    report = json.loads(deployment.run_command(*options, "--logs=8", "--json"))
    assert report["verified_count"] == report["confirmed_count"] == report["offered_count"] > 3000
    assert report["worst_log_p99_ms"] == report["latency_ms"]["p99"] and report["worst_log_pool_size"] == 8
    statuses = {f"log-{number}": get_log_status(deployment, f"log-{number}") for number in range(1, 9)}
    commit_counts = {name: status["commit_lsn"] for name, status in statuses.items()}
    assert sum(commit_counts.values()) == report["confirmed_count"] and all(commit_counts.values())
    assert commit_counts[report["busiest_log"]] > report["confirmed_count"] * 0.4
    assert not any(status["consumers"] for status in statuses.values())
    assert 'has no log="log-9"' in deployment.run_command(*options, "--logs=9", expected_status=1)


def test_parts_of_bench_share_the_logs_and_merge(deployment, tmp_path):
    deployment.start_cluster(*CLUSTER_OPTIONS, "--logs=8")
    start_time = time.time() + 1

    def run_part(number):
        path = tmp_path / f"part-{number}.json"
        path.write_text(deployment.run_command(
            "bench", "--logs=8", "--rate=2000", "--duration=1s", "--timeout=60s", "--json", "--parts=2",
            f"--part={number}", f"--start-unix-seconds={start_time}"))
        return path

    with ThreadPoolExecutor() as executor:
        paths = list(executor.map(run_part, (1, 2)))
    parts = [json.loads(path.read_text()) for path in paths]
    report = json.loads(deployment.run_program(SOURCE_DIRECTORY / "scripts/merge-bench", *paths).stdout)
    assert all(part["start_unix_seconds"] > start_time - 0.01 for part in parts)
    commit_counts = [get_log_status(deployment, f"log-{number}")["commit_lsn"] for number in range(1, 9)]
    assert all(commit_counts) and 1500 < sum(commit_counts) < 2500
    assert report["verified_count"] == report["offered_count"] == sum(commit_counts)
    medians = sorted(part["latency_ms"]["p50"] for part in parts)
    assert medians[0] <= report["latency_ms"]["p50"] <= medians[1]
    assert report["latency_ms"]["max"] == max(part["latency_ms"]["max"] for part in parts)


def test_bench_script_kills_the_primary_of_the_busiest_log(deployment):
    result = deployment.run_program(
        SOURCE_DIRECTORY / "scripts/bench", f"--rwal={deployment.executable}", *CLUSTER_OPTIONS,
        f"--base-port={deployment.base_port}", "--set=log_budget=256MiB", "--logs=12", "--rate=2000",
        "--duration=6s", "--timeout=60s", "--signal=KILL", "--signal-after=0.5")
    report = json.loads(result.stdout)
    assert re.search(f"sent SIGKILL to the primary n. of {report['busiest_log']}\n", result.stderr)
    assert report["verified_count"] == report["offered_count"] and report["epoch_change_count"] > 0


@pytest.mark.parametrize("message, options", [
    ("require --logs", ["--hot-log-rate=1"]),
    ("require --logs", ["--clients=2"]),
    ("require --logs", ["--parts=2"]),
    ("--parts 3 must be from 1 to 2", ["--logs=2", "--parts=3"]),
    ("--part 3 must be from 1 to 2", ["--logs=2", "--parts=2", "--part=3"]),
    ("--logs excludes --connections", ["--logs=2", "--connections=2"]),
    ("--logs excludes --replay", ["--logs=2", "--replay"]),
    ("--clients 0 must be from 1", ["--logs=2", "--clients=0"]),
    ("--logs 100001 must be from 1", ["--logs=100001"])])
def test_bench_refuses_invalid_options(deployment, message, options):
    result = deployment.run_executable("bench", f"--servers=127.0.0.1:{deployment.base_port}", "--rate=1",
                                       "--duration=1s", *options, expected_status=2)
    assert message in result.stderr
