"""Runs the commands of docs/disputes.md, and shows that its proofs can fail."""

import os
import pty
import re
import runpy
import shutil
import subprocess
from datetime import UTC, datetime

import pytest

from deployment import NODES, SOURCE_DIRECTORY, TIMEOUT_SECONDS, parse_json_lines
from etcd_control import delete_record
from test_one_history import start_nodes

AUDITOR_SCRIPT = SOURCE_DIRECTORY / "scripts/verify-archive"


def archive_and_get_time(deployment, record):
    """Returns a time between this commit and the next one."""
    deployment.append_and_archive(record)
    return datetime.now(UTC).isoformat()


def write_drill_config(deployment):
    config = re.sub("archive_url = .*", "", deployment.config_path.read_text())
    for port in range(deployment.base_port, deployment.base_port + 2 * len(NODES)):
        config = config.replace(f':{port}"', f':{port + 20}"')
    (deployment.directory / "drill.toml").write_text(config)


def assert_clear_errors(deployment, url):
    for option, expected_status, expected_text in (
            ("--from-time=yesterday", 2, "RFC 3339"), ("--from-time=2200-01-01T00:00:00Z", 1, "after every"),
            ("--to-time=2000-01-01T00:00:00Z", 1, "before the first"), ("--to=9", 1, "ends at lsn=3")):
        result = deployment.run_executable("read", "--archive", url, option, expected_status=expected_status)
        assert expected_text in result.stderr and not result.stdout
    assert "not a token" in deployment.run_executable("verify", url, "--digest", "", expected_status=2).stderr


def assert_progress_bar_only_on_a_terminal(deployment, url):
    controller, terminal = pty.openpty()
    subprocess.run([deployment.executable, "verify", url], stderr=terminal, check=True)
    assert b"MB/s" in os.read(controller, 4096)
    os.close(controller)
    os.close(terminal)
    assert not deployment.run_executable("verify", url).stderr


def assert_auditor_detects_a_changed_payout(deployment, token):
    verify_tokens = runpy.run_path(str(AUDITOR_SCRIPT))["verify_tokens"]
    read_batches = verify_tokens.__globals__["read_batches"]
    verify_tokens.__globals__["read_batches"] = (
        lambda path: [batch.replace(b"4420", b"1420") for batch in read_batches(path)])
    with pytest.raises(SystemExit, match="expected digest"):
        verify_tokens(deployment.directory / "archive", token)


def test_documented_commands(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--set=min_archive_retention=0s")
    (deployment.directory / "cluster.toml").symlink_to(deployment.config_path)
    (deployment.directory / "scripts").symlink_to(AUDITOR_SCRIPT.parent)
    write_drill_config(deployment)
    deployment.run_command("checkpoint", "--consumer=engine", "--lsn=0")
    start_time = archive_and_get_time(deployment, "bet")
    variables = {"PATH": f"{deployment.executable.parent}:{os.environ['PATH']}", "ARCHIVE": file_url,
                 "CUTOFF": start_time, "START": start_time,
                 "END": archive_and_get_time(deployment, "payout 4420")}
    blocks = re.findall("```sh\n(.*?)```", (SOURCE_DIRECTORY / "docs/disputes.md").read_text(), re.S)

    def run_next_block():
        script = "trap 'jobs -p | xargs -r kill' EXIT\n" + blocks.pop(0)
        return subprocess.check_output(["bash", "-euo", "pipefail", "-c", script], cwd=deployment.directory,
                                       env=os.environ | variables, text=True, timeout=TIMEOUT_SECONDS)

    early_token = deployment.run_command("archive", "digest")
    deployment.append_and_archive("deposit")
    assert deployment.run_executable("verify", file_url, f"--digest={early_token}").stdout == (
        "matches the token through lsn=2\nintact: lsn=1 to lsn=3\n")
    assert subprocess.check_output([AUDITOR_SCRIPT, deployment.directory / "archive", early_token]) == (
        b"lsn=1 to lsn=2 matches the token\n")
    run_next_block()
    assert [commit["records"] for commit in parse_json_lines(run_next_block())] == [["payout 4420"]]
    assert run_next_block() == "matches the token through lsn=3\nintact: lsn=1 to lsn=3\n"
    assert run_next_block() == "lsn=1 to lsn=3 matches the token\n"
    token = (deployment.directory / "token.txt").read_text()
    assert_auditor_detects_a_changed_payout(deployment, token)
    assert_clear_errors(deployment, file_url)
    assert_progress_bar_only_on_a_terminal(deployment, file_url)

    assert re.findall(r'"records":\["(.*?)"', run_next_block()) == ["bet", "payout 4420", "drill"]
    assert 'consumer="engine"' in deployment.run_command("archive", "expire", f"--before-time={start_time}")
    assert deployment.read_records() == ["bet", "payout 4420", "deposit"]

    deployment.run_command("checkpoint", "--consumer=engine", "--lsn=3")
    output = run_next_block()
    assert "expired: lsn=1 to lsn=1" in output and output.endswith("intact: lsn=2 to lsn=3\n")
    assert not list(deployment.directory.glob(f"archive/*/data/**/*.lsn-{1:020}-*"))
    audit = [AUDITOR_SCRIPT, deployment.directory / "archive", token]
    assert subprocess.run(audit).returncode == 1
    subprocess.run([*audit, (deployment.directory / "expiry-token.txt").read_text()], check=True)
    assert "archive expire" in deployment.run_command("history")
    assert deployment.read_records() == ["payout 4420", "deposit"]
    for arguments in (("read", "--from=1"), ("read", "--from=1", f"--archive={file_url}"),
                      ("checkpoint", "--consumer=new", "--lsn=0")):
        assert "trimmed" in deployment.run_command(*arguments, expected_status=1)


def test_wrong_location_wrong_token_and_incomplete_copy_get_clear_errors(deployment, file_url):
    def get_script_error(location, token):
        result = subprocess.run([AUDITOR_SCRIPT, location, token], capture_output=True, text=True)
        assert result.returncode == 1 and len(result.stderr.splitlines()) == 1, result.stderr
        return result.stderr

    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("payout")
    token = deployment.run_command("archive", "digest")
    deployment.kill_nodes()
    directory = deployment.directory / "archive"
    other_token = "0123456789abcdef" + token[16:]
    assert file_url in deployment.run_executable("verify", str(directory), expected_status=2).stderr
    assert 'a token names log_id="0123456789abcdef"' in deployment.run_executable(
        "verify", file_url, f"--digest={other_token}", expected_status=2).stderr
    assert "not an archive of log_id=0123456789abcdef" in get_script_error(directory, other_token)
    assert "not an archive" in get_script_error(deployment.directory, token)

    shutil.rmtree(directory / token[:16] / "index")
    output = deployment.run_executable("read", f"--archive={file_url}").stdout
    assert output == '{"lsn":1,"records":["payout"]}\n'
    paths = list(directory.glob(f"*/data/**/*.lsn-{1:020}-{1:020}.*"))
    paths[0].write_bytes(b"")
    assert f"{paths[0]} is damaged" in get_script_error(directory, token)
    for path in paths:
        path.unlink()
    assert "no object has batch_index=" in get_script_error(directory, token)
    shutil.rmtree(directory / token[:16] / "data")
    assert "holds no batch" in deployment.run_executable(
        "read", f"--archive={file_url}", expected_status=1).stderr


def test_expiry_token_of_a_restored_log_proves_the_expiry_of_the_replaced_branch(deployment, file_url):
    def verify_tokens(*tokens, expected_status=0):
        options = (f"--digest={token}" for token in tokens)
        return deployment.run_executable("verify", file_url, f"--log-id={old_token[:16]}", *options,
                                         expected_status=expected_status)

    deployment.start_cluster(f"--set=archive_url={file_url}", "--set=min_archive_retention=0s")
    deployment.append_and_archive("old")
    deployment.append_and_archive("kept", "disputed")
    old_token = deployment.run_command("archive", "digest").strip()
    deployment.kill_nodes()
    delete_record(deployment)
    for node in NODES:
        shutil.rmtree(deployment.get_data_directory(node))
    deployment.run_command("restore", "--node=n1", "--to-lsn=2")
    start_nodes(deployment)
    deployment.append_and_archive("recent")
    new_token = deployment.run_command("archive", "digest").strip()
    assert "token" in verify_tokens(old_token, new_token, expected_status=1).stderr

    commit, = parse_json_lines(deployment.run_executable(
        "read", f"--archive={file_url}", "--from=2", "--to=2", "--show-time").stdout)
    output = deployment.run_command("archive", "expire", f"--before-time={commit['time']}", "--timeout=60s")
    expiry_token = output.split()[1]
    assert "states an expiry through lsn=1" in verify_tokens(old_token, expected_status=1).stderr
    assert verify_tokens(old_token, expiry_token).stdout.endswith("intact: lsn=2 to lsn=3\n")
    verify_tokens(old_token, expiry_token + "-store", expected_status=1)
    verify_tokens(old_token[:-64] + "0" * 64, expiry_token, expected_status=1)
