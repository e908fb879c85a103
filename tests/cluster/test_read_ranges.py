"""A read succeeds only if its range is complete, and ends if that range is empty."""

import json
import signal
import subprocess
from datetime import UTC, datetime, timedelta

import pytest

import rwal
from deployment import BUILD_DIRECTORY, NODES, TIMEOUT_SECONDS, has_problem, wait_until
from fake_clocks import restart_with_fake_clocks, set_clocks


def read_last_time(deployment):
    return json.loads(deployment.run_command("read", "--show-time", "--timeout=60s").splitlines()[-1])["time"]


def connect_client(deployment):
    return rwal.Client.connect(rwal.ClientOptions(config_path=deployment.config_path), TIMEOUT_SECONDS)


def test_read_of_empty_period_ends(deployment, config_path):
    deployment.append_records(["payout"])
    from_time = "2200-01-01T00:00:00Z"
    assert deployment.read_records(f"--from-time={from_time}", "--to=1", "--follow") == []
    assert list(connect_client(deployment).open_reader(from_time=from_time, to_lsn=1)) == []


def test_read_of_uncommitted_end_fails_while_log_receives_commits(deployment, config_path):
    writer = connect_client(deployment).open_writer(timeout=TIMEOUT_SECONDS)
    process = deployment.start_process(
        BUILD_DIRECTORY / "bin/rwal", "read", f"--config={config_path}", "--to=1000000000", "--timeout=2s",
        stdout=subprocess.DEVNULL)

    def commit_and_poll():
        writer.commit_records([b"bet"], TIMEOUT_SECONDS)
        return process.poll() is not None

    wait_until(commit_and_poll)
    assert process.returncode == 1


def test_follow_waits_through_an_outage_at_its_start(deployment, config_path):
    deployment.append_records(["payout"])
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    process = deployment.start_process(
        BUILD_DIRECTORY / "bin/rwal", "read", f"--config={config_path}", "--to=1", "--follow", "--timeout=1s",
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    first_diagnostic = process.stderr.readline()
    deployment.signal_nodes(signal.SIGCONT, *NODES)
    assert "retrying" in first_diagnostic
    assert "payout" in process.communicate(timeout=TIMEOUT_SECONDS)[0] and process.returncode == 0


def test_primary_that_may_be_replaced_answers_only_queries_that_name_it(deployment, config_path):
    roles = deployment.wait_until_synchronized()
    deployment.signal_nodes(signal.SIGSTOP, roles["standby"], roles["spare"])
    try:
        for command in ["history"], ["engine", "list"]:
            assert "unavailable" in deployment.run_command(*command, "--timeout=500ms", expected_status=1)
        deployment.run_command("history", f"--node={roles['primary']}")
    finally:
        deployment.signal_nodes(signal.SIGCONT, *NODES)


def test_read_fails_if_its_range_may_be_unarchived_or_has_expired(deployment, file_url):
    def check_archive_read_fails(to_time, *options):
        assert "may precede" in deployment.run_command(
            "read", f"--archive={file_url}", f"--to-time={to_time}", *options, expected_status=1)

    deployment.start_cluster("--set=failure_timeout=5s", f"--set=archive_url={file_url}",
                             "--set=min_archive_retention=0s")
    restart_with_fake_clocks(deployment, NODES)
    deployment.append_records(["expired"])
    expired_time = read_last_time(deployment)
    deployment.append_and_archive("also expired")
    cutoff = datetime.now(UTC).isoformat()
    deployment.run_command("archive", "expire", f"--before-time={cutoff}")
    deployment.append_records(["retained"])
    retained_time = read_last_time(deployment)
    assert deployment.read_records(f"--from-time={cutoff}") == ["retained"]
    with pytest.raises(rwal.Error, match="trimmed"):
        connect_client(deployment).open_reader(to_lsn=1).read_commits(TIMEOUT_SECONDS)

    set_clocks(deployment, NODES, 10)
    late_time = (datetime.now(UTC) + timedelta(days=9)).isoformat()
    wait_until(lambda: deployment.append_records(["late"]) and read_last_time(deployment) > late_time)
    set_clocks(deployment, NODES, 0)
    deployment.wait_for_status(
        lambda status: has_problem(status, "ahead of the clocks") and not has_problem(status, "disagree"))
    deployment.append_and_archive("held")
    check_archive_read_fails(retained_time)
    check_archive_read_fails(retained_time, "--digest=" + deployment.run_command("archive", "digest").strip())
    deployment.run_command("time", "reset", "--reason=mistake")
    assert "trimmed" in deployment.run_command("read", f"--to-time={expired_time}", expected_status=1)

    set_clocks(deployment, NODES, -1)
    deployment.wait_for_status(lambda status: has_problem(status, "ahead of the clocks"))
    deployment.append_and_archive("constant time")
    constant_time = read_last_time(deployment)
    check_archive_read_fails(constant_time, f"--from-time={constant_time}")
