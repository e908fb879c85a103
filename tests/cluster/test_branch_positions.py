"""No reader, checkpoint or commit id crosses a fork unnoticed, and no stale node passes for the tail."""

import shutil
import signal
import subprocess

import pytest
import rwal

from deployment import (BUILD_DIRECTORY, NODES, TIMEOUT_SECONDS, format_commit_line, get_node_status,
                        parse_json_lines, wait_until)
from etcd_control import delete_record, get_revision, run_etcdctl


def connect_client(deployment):
    return rwal.Client.connect(rwal.ClientOptions(config_path=str(deployment.config_path)), TIMEOUT_SECONDS)


def append_everywhere(deployment, records):
    last_lsn = parse_json_lines(deployment.append_records(records))[-1]["lsn"]
    # The next batch tells each node durably that these commits are committed.
    deployment.run_command("checkpoint", f"--consumer=after-{last_lsn}", "--lsn=0")
    return deployment.wait_for_status(
        lambda status: all(node["durable_lsn"] == last_lsn for node in status["nodes"]))


def recover_from(deployment, node, last_lsn):
    deployment.run_command("recover", f"--node={node}", f"--accept-loss-after={last_lsn}",
                           "--keep-unverified")
    for other in NODES:
        if other != node:
            deployment.get_data_directory(other).rename(deployment.directory / f"{other}-before-{last_lsn}")
        deployment.start_node(other)


def run_wallet(deployment, *arguments):
    command = [BUILD_DIRECTORY / "bin/rwal-wallet", *arguments, f"--config={deployment.config_path}",
               "--timeout=60s"]
    return subprocess.run(command, cwd=deployment.directory, capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS)


def assert_mismatch(deployment, *arguments):
    result = deployment.run_executable(*arguments, f"--config={deployment.config_path}", "--timeout=60s",
                                       expected_status=1)
    assert "log_mismatch" in result.stderr and result.stdout == ""


@pytest.fixture
def log_ids(deployment):
    """Forks a log of 4 commits after lsn 2, and commits 4 others. Returns the old and the new log_id."""
    deployment.start_cluster()
    old_id = append_everywhere(deployment, ["1", "2"])["log_id"]
    deployment.kill_node("n3")
    deployment.append_records(["old 3", "old 4"])
    deployment.run_command("checkpoint", "--consumer=after-4", "--lsn=0")
    for node in "n1", "n2":
        deployment.kill_node(node)
    recover_from(deployment, "n3", 2)
    deployment.append_records(["3", "4", "5", "6"])
    return old_id, deployment.get_status()["log_id"]


def test_commands_need_the_current_log_id_for_a_position_above_a_fork(deployment, log_ids, monkeypatch):
    old_id, new_id = log_ids
    for options in (), (f"--log-id={old_id}",):
        for lsn in 4, 7, 100:
            assert_mismatch(deployment, "read", f"--from={lsn}", *options)
        assert_mismatch(deployment, "read", "--from=4", "--follow", *options)
        assert_mismatch(deployment, "checkpoint", "--consumer=engine", "--lsn=3", *options)
        assert deployment.read_records("--from=3", *options) == ["3", "4", "5", "6"]
        deployment.run_command("checkpoint", "--consumer=engine", "--lsn=2", *options)
    assert_mismatch(deployment, "read", "--to=3", f"--log-id={old_id}")
    assert_mismatch(deployment, "read", "--log-id=0123456789abcdef")
    assert deployment.read_records("--from=6", f"--log-id={new_id}") == ["6"]
    deployment.run_command("checkpoint", "--consumer=engine", "--lsn=3", f"--log-id={new_id}")

    monkeypatch.setenv("RWAL_LOG_ID", f"{new_id.upper()}\r")
    assert deployment.read_records("--from=6") == ["6"]
    deployment.run_command("checkpoint", "--consumer=engine", "--lsn=4")
    assert_mismatch(deployment, "read", "--from=6", f"--log-id={old_id}")
    monkeypatch.setenv("RWAL_LOG_ID", new_id[1:])
    assert "RWAL_LOG_ID" in deployment.run_command("read", expected_status=2)


def test_client_without_log_id_may_use_only_positions_that_it_has_read_or_committed(deployment, log_ids):
    with connect_client(deployment) as client, client.open_writer("engine", timeout=60) as writer:
        assert writer.commit_records([b"7"], 60).lsn == 7
        writer.advance_checkpoint("committed", 7, 60)
        for caller in client, writer:
            with pytest.raises(rwal.Error, match="log_mismatch"):
                caller.advance_checkpoint("engine", 4, 60)
        with pytest.raises(rwal.Error, match="log_mismatch"), client.open_reader(from_lsn=5) as reader:
            reader.read_commits(60)
        with client.open_reader(from_lsn=3, to_lsn=6) as reader:
            assert [commit.lsn for commit in reader] == [3, 4, 5, 6]
        client.advance_checkpoint("engine", 4, 60)


def test_position_of_an_abandoned_recovery_is_not_accepted_after_a_second_one(deployment, log_ids):
    old_id, abandoned_id = log_ids
    for node in NODES:
        deployment.kill_node(node)
    shutil.rmtree(deployment.get_data_directory("n1"))
    (deployment.directory / "n1-before-2").rename(deployment.get_data_directory("n1"))
    recover_from(deployment, "n1", 4)
    for options in (), (f"--log-id={abandoned_id}",):
        assert_mismatch(deployment, "read", "--from=4", *options)
    assert deployment.read_records("--from=4", f"--log-id={old_id}") == ["old 4"]


def test_position_of_a_log_that_init_has_replaced_needs_a_log_id(deployment):
    deployment.start_cluster()
    deployment.append_records(["old 1", "old 2"])
    old_id = deployment.get_status()["log_id"]
    assert deployment.read_records("--from=2") == ["old 2"]
    deployment.kill_nodes()
    # The record of a log that never ran must not hide the earlier one.
    for _ in range(2):
        delete_record(deployment)
        run_etcdctl(deployment, "put", "/other", "value")
        assert f"replaces log_id={old_id}" in deployment.run_command("init")
    for node in NODES:
        shutil.rmtree(deployment.get_data_directory(node))
        deployment.start_node(node)
    deployment.append_records(["1", "2", "3"])
    for options in (), (f"--log-id={old_id}",):
        assert_mismatch(deployment, "read", "--from=3", *options)
        assert_mismatch(deployment, "checkpoint", "--consumer=engine", "--lsn=2", *options)
    assert deployment.read_records("--from=1") == ["1", "2", "3"]
    assert deployment.read_records("--from=3", f"--log-id={deployment.get_status()['log_id']}") == ["3"]

    run_etcdctl(deployment, "compact", str(get_revision(deployment)))
    assert "replaces" not in deployment.run_command("init", "--set=log_name=other")


def test_wallet_with_a_checkpoint_above_a_restore_fails(deployment, file_url):
    def run_load(database, duration):
        result = run_wallet(deployment, "load", f"--database={database}", "--rate=1000",
                            f"--duration={duration}")
        assert result.returncode == 0, result.stderr
        return deployment.get_status()["commit_lsn"]

    directory = deployment.directory
    deployment.start_cluster(f"--set=archive_url={file_url}")
    fork_lsn = run_load("late.db", "200ms")
    shutil.copy(directory / "late.db", directory / "early.db")
    deployment.wait_for_status(lambda status: status["archived_lsn"] == fork_lsn)
    (directory / "archive").rename(directory / "unmounted")
    checkpoint_lsn = run_load("late.db", "200ms")
    for node in NODES:
        deployment.kill_node(node)
        shutil.rmtree(deployment.get_data_directory(node))
    (directory / "unmounted").rename(directory / "archive")
    subprocess.run(["etcdctl", f"--endpoints=127.0.0.1:{deployment.base_port + 40}", "del",
                    "/rwal/logs/default"], check=True)
    deployment.run_command("restore", "--node=n1")
    for node in NODES:
        deployment.start_node(node)
    deployment.append_records(["other"] * checkpoint_lsn)

    for arguments in ("audit",), ("load", "--rate=1000", "--duration=200ms"):
        result = run_wallet(deployment, *arguments, "--database=late.db")
        assert result.returncode == 1 and "log_mismatch" in result.stderr
    # The second run starts from a checkpoint above the fork, which the first one made on the new branch.
    for _ in range(2):
        run_load("early.db", "100ms")
        deployment.append_records(["other"])


def test_commit_that_the_old_branch_confirmed_is_not_resolved_as_refused(deployment):
    deployment.start_cluster("--set=failure_timeout=10s")
    roles = deployment.wait_until_synchronized()
    writer = deployment.start_command("append", "--timeout=1s")
    outcome = {}
    while "lsn" not in outcome:
        writer.stdin.write(format_commit_line("kept"))
        outcome = parse_json_lines(writer.stdout.readline())[0]
    fork_lsn = append_everywhere(deployment, ["kept"])["commit_lsn"]
    deployment.kill_node(roles["spare"])
    deployment.signal_nodes(signal.SIGSTOP, roles["standby"])
    deployment.wait_for_status(lambda status: not get_node_status(status, roles["standby"])["synchronized"])
    outcome = parse_json_lines(writer.communicate(format_commit_line("lost"))[0])[0]
    deployment.signal_nodes(signal.SIGCONT, roles["standby"])
    resolve = ("resolve", outcome["commit_id"])
    assert "confirmed" in deployment.run_command(*resolve, "--timeout=60s")
    for role in "standby", "primary":
        deployment.kill_node(roles[role])
    recover_from(deployment, roles["spare"], fork_lsn)

    assert_mismatch(deployment, *resolve)
    assert "refused" in deployment.run_command(*resolve, f"--log-id={deployment.get_status()['log_id']}")
    assert_mismatch(deployment, *resolve)


def test_reader_that_connected_to_a_stopped_node_fails_after_a_recovery(deployment):
    deployment.start_cluster()
    roles = deployment.wait_until_synchronized()
    append_everywhere(deployment, ["1", "2"])
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    for node in NODES:
        deployment.kill_node(node)
    members = roles["primary"], roles["standby"]
    for node in members:
        shutil.rmtree(deployment.get_data_directory(node))
        deployment.start_node(node)
    status = deployment.wait_for_status(
        lambda status: "stopped" in [node["role"] for node in status["nodes"]])
    stopped = next(node["node"] for node in status["nodes"] if node["role"] == "stopped")
    deployment.kill_node(next(node for node in members if node != stopped))

    with connect_client(deployment) as client, client.open_reader(from_lsn=3) as reader:
        deployment.kill_node(stopped)
        recover_from(deployment, roles["spare"], 2)
        deployment.append_records(["3"])

        def has_mismatch():
            with pytest.raises(rwal.Error) as failure:
                reader.read_commits(0.5)
            return "log_mismatch" in str(failure.value)
        wait_until(has_mismatch)


def test_read_from_a_lagging_node_without_a_primary_fails_unless_its_end_is_reached(deployment):
    deployment.start_cluster()
    roles = deployment.wait_until_synchronized()
    append_everywhere(deployment, ["1", "2"])
    assert deployment.read_records(f"--node={roles['spare']}") == ["1", "2"]
    deployment.signal_nodes(signal.SIGSTOP, roles["spare"])
    deployment.wait_for_status(lambda status: status["writable"] and not status["can_fail_over"])
    deployment.append_records(["3"])
    for role in "primary", "standby":
        deployment.kill_node(roles[role])
    deployment.signal_nodes(signal.SIGCONT, roles["spare"])

    assert deployment.read_records("--to=2") == ["1", "2"]
    assert "unavailable" in deployment.run_command("read", "--timeout=500ms", expected_status=1)


def test_removed_node_is_unavailable_to_its_readers(deployment):
    deployment.start_cluster()
    spare = deployment.wait_until_synchronized()["spare"]
    deployment.append_records(["1"])
    options = rwal.ClientOptions(servers=[get_node_status(deployment.get_status(), spare)["address"]])
    with rwal.Client.connect(options, 60) as client, client.open_reader(node=spare) as reader:
        assert len(reader.read_commits(60)) == 1
        deployment.run_command("node", "remove", f"--node={spare}")
        deployment.wait_for_status(lambda status: status["writable"] and not status["can_fail_over"])
        deployment.append_records(["2"])
        with pytest.raises(rwal.Error, match="unavailable"):
            reader.read_commits(1)
