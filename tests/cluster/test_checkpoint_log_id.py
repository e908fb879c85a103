"""On a log from `rwal log create`, an lsn of another log releases no commit."""

import json
import subprocess

import pytest

import rwal
from deployment import BUILD_DIRECTORY, TIMEOUT_SECONDS, format_commit_line, parse_json_lines


@pytest.fixture(autouse=True)
def create_logs(deployment):
    deployment.start_cluster("--logs=2", "--set=failure_timeout=30s")


def run_on_log(deployment, log_name, command, input_text="", expected_status=0):
    result = deployment.run_executable(*command.split(), f"--config={deployment.config_path}",
                                       "--timeout=60s", f"--log={log_name}", input_text=input_text,
                                       expected_status=expected_status)
    return result.stderr if expected_status else result.stdout


def append_commits(deployment, log_name, commit_count):
    lines = format_commit_line("bet") * commit_count
    return parse_json_lines(run_on_log(deployment, log_name, "append --show-log-id", lines))[-1]


def test_checkpoint_command_needs_the_log_id_that_other_commands_print(deployment):
    other, own = append_commits(deployment, "log-2", 2), append_commits(deployment, "log-1", 3)
    checkpoint = "checkpoint --consumer=audit --lsn="
    run_on_log(deployment, "log-1", f"{checkpoint}0")
    for arguments in other["lsn"], f"{other['lsn']} --log-id={other['log_id']}":
        message = run_on_log(deployment, "log-1", f"{checkpoint}{arguments}", expected_status=1)
        assert "log_mismatch" in message
    assert json.loads(run_on_log(deployment, "log-1", "consumer list --json --show-log-id")) == [
        {"consumer": "audit", "lsn": 0, "log_id": own["log_id"]}]
    run_on_log(deployment, "log-1", f"{checkpoint}{own['lsn']} --log-id={own['log_id']}")

    line = run_on_log(deployment, "log-1", "read --from=3 --show-log-id")
    assert json.loads(line) == {"log_id": own["log_id"], "lsn": 3, "records": ["bet"]}
    assert json.loads(run_on_log(deployment, "log-2", "append", line)) == {"outcome": "confirmed", "lsn": 3}
    for command in "history", "history --json", "consumer list", "engine list":
        assert own["log_id"] in run_on_log(deployment, "log-1", f"{command} --show-log-id")


def test_client_needs_no_log_id_for_a_position_that_it_has_read_or_committed(deployment):
    append_commits(deployment, "log-1", 2)
    options = rwal.ClientOptions(config_path=deployment.config_path, log_name="log-1")
    with rwal.Client.connect(options, TIMEOUT_SECONDS) as client:
        with pytest.raises(rwal.Error, match="log_mismatch"):
            client.advance_checkpoint("audit", 1, timeout=TIMEOUT_SECONDS)
        with client.open_reader(1, 1) as reader:
            assert [commit.lsn for commit in reader] == [1]
        client.advance_checkpoint("audit", 1, timeout=TIMEOUT_SECONDS)
        with client.open_writer("wallet", timeout=TIMEOUT_SECONDS) as writer:
            assert writer.commit_records([b"payout"], timeout=TIMEOUT_SECONDS) == rwal.Confirmed(3)
            with pytest.raises(rwal.Error, match="log_mismatch"):
                writer.advance_checkpoint("audit", 2, timeout=TIMEOUT_SECONDS)
            writer.advance_checkpoint("audit", 3, timeout=TIMEOUT_SECONDS)


def test_engine_host_refuses_a_checkpoint_without_log_id(deployment, monkeypatch):
    monkeypatch.setenv("RWAL_CONFIG", str(deployment.config_path))
    subprocess.run([BUILD_DIRECTORY / "bin/engine_host_test", "--gtest_filter=EngineHostOnCreatedLogTest.*"],
                   check=True, timeout=600)
