"""Runs `rwal bench` and scripts/bench on real clusters."""

import json
import signal
import subprocess

import pytest

from deployment import BASE_PORT, SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until


def run_bench(deployment, *options):
    return json.loads(deployment.run_command("bench", "--json", "--duration=1s", "--timeout=60s", *options))


def start_bench(deployment, *options):
    return deployment.start_command("bench", "--json", "--duration=1h", *options)


def interrupt_bench(process):
    process.send_signal(signal.SIGINT)
    output = process.communicate(timeout=TIMEOUT_SECONDS)[0]
    return process.returncode, json.loads(output)


def assert_all_verified(report):
    assert report["offered_count"] == report["confirmed_count"] == report["verified_count"] > 0


def test_verifies_each_kind_of_load_and_removes_its_consumer(deployment):
    deployment.start_cluster()
    mixed = run_bench(deployment, "--rate=2000", "--light-writer-share=0.1", "--churn-rate=20", "--replay")
    assert 0 < mixed["light_writer"]["confirmed_count"] < mixed["confirmed_count"] / 5
    assert mixed["replay"]["commit_count"] == mixed["confirmed_count"]
    closed_loop = run_bench(deployment, "--closed-loop=4", "--compressible")
    striped = run_bench(deployment, "--rate=140000", "--readers=2", "--connections=2", "--record-size=8")
    reports = [mixed, closed_loop, striped]
    for report in reports:
        assert_all_verified(report)
    assert deployment.get_status()["commit_lsn"] == sum(report["confirmed_count"] for report in reports)
    assert "bench-" not in deployment.run_command("consumer", "list")


def test_never_releases_foreign_commit(deployment):
    deployment.start_cluster()
    deployment.append_records(["payout"])
    process = start_bench(deployment, "--closed-loop=8", "--record-size=100kB", "--timeout=60s",
                          "--checkpoint-interval=20ms")
    wait_until(lambda: "log_full" in deployment.append_records(["probe"], expected_status=None))
    assert interrupt_bench(process)[0] == 0
    assert deployment.read_records("--from=1", "--to=1") == ["payout"]


def test_checkpoint_lag_keeps_recent_commits(deployment):
    def list_checkpoints():
        return [consumer["lsn"] for consumer in deployment.get_status()["consumers"]]

    deployment.start_cluster()
    process = start_bench(deployment, "--rate=1000", "--timeout=60s", "--checkpoint-interval=20ms",
                          "--checkpoint-lag=1h")
    deployment.wait_for_status(lambda status: status["commit_lsn"] > 500)
    assert list_checkpoints() == [0]
    assert interrupt_bench(process)[0] == 0


def test_refuses_log_without_allow_benchmark(deployment):
    deployment.start_cluster("--set=allow_benchmark=false")
    output = deployment.run_command("bench", "--rate=9", "--duration=1s", expected_status=1)
    assert "allow_benchmark" in output
    assert deployment.read_records() == []


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_script_verifies_run_with_killed_node_and_cleans_up(deployment, role):
    report = json.loads(subprocess.check_output(
        [SOURCE_DIRECTORY / "scripts/bench", f"--parent-directory={deployment.directory}",
         f"--base-port={BASE_PORT}", "--set=log_budget=256MiB", "--rate=1000", "--duration=2s",
         "--timeout=60s", "--signal=KILL", f"--signal-role={role}", "--signal-after=0.5"],
        timeout=TIMEOUT_SECONDS))
    assert_all_verified(report)
    assert all(report["nodes"][node]["peak_resident_bytes"] > 0 for node in ("n1", "n2", "n3"))
    assert list(deployment.directory.iterdir()) == []


@pytest.mark.parametrize("option", ["--text", "--signal=KILL"])
def test_script_rejects_option_that_breakdown_excludes(option):
    result = subprocess.run([SOURCE_DIRECTORY / "scripts/bench", "--breakdown", option], capture_output=True,
                            text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 2 and f"excludes {option.partition('=')[0]}" in result.stderr
