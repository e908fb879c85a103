"""The replicas and the writers that a deleted or recovered log leaves behind."""

import json
import re
import shutil

import pytest
from deployment import NODES, TIMEOUT_SECONDS, format_commit_line, wait_until
from many_logs import append_to_log, create_logs, get_cluster_status, list_logs, wait_for_logs
from test_log_deletion import count_tombstones, delete_log, wait_until_without_writer
from test_log_recovery import list_stored_ids, read_log, run_log_command


def recover_log(deployment, log):
    run_log_command(deployment, "stop", log["log"])
    recover = "recover", f"--log={log['log']}", f"--node={log['primary']}", "--keep-unverified"
    plan = deployment.run_command(*recover, expected_status=2)
    deployment.run_command(*recover, re.findall(r"--accept-loss-after=\d+", plan)[-1])


def list_orphan_problems(deployment):
    return [problem for problem in get_cluster_status(deployment)["problems"]
            if problem["kind"] == "replica_orphaned"]


@pytest.mark.parametrize("is_created_again", [False, True])
def test_replica_from_old_disk_is_reported_and_kept_until_deletion_is_repeated(deployment, is_created_again):
    deployment.start_cluster("--logs=2")
    append_to_log(deployment, "log-1", "old")
    logs = wait_for_logs(deployment, lambda log: log["can_fail_over"])
    old_log = logs["log-1"]
    data_directory, backup_directory = deployment.get_data_directory("n3"), deployment.directory / "backup"
    deployment.kill_node("n3")
    deployment.run_program("cp", "--archive", "--sparse=always", data_directory, backup_directory)
    deployment.start_node("n3")
    wait_until_without_writer(deployment, "log-1")
    delete_log(deployment, old_log, "--discard-commits")
    wait_until(lambda: count_tombstones(deployment) == 0)
    if is_created_again:
        create_logs(deployment, "log-1")
    assert not list_orphan_problems(deployment)

    deployment.kill_node("n3")
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    deployment.start_node("n3")
    wait_until(lambda: list_orphan_problems(deployment))
    (problem,) = list_orphan_problems(deployment)
    assert problem["nodes"] == ["n3"] and old_log["log_id"] in str(problem) and "log-1" not in str(problem)
    read = "read", f"--servers=127.0.0.1:{deployment.base_port + 4}", "--log=log-1", "--to=1", "--timeout=1s"
    assert deployment.run_executable(*read, expected_status=None).stdout == ""
    delete_log(deployment, old_log, expected_status=1)
    delete_log(deployment, old_log | {"log": "log-2"}, "--discard-commits", expected_status=1)
    delete_log(deployment, logs["log-2"] | {"log": "log-1"}, "--discard-commits", expected_status=1)
    deployment.kill_node("n3")
    assert {log["log_id"] for log in logs.values()} <= list_stored_ids(deployment, "n3")

    deployment.start_node("n3")
    wait_until(lambda: list_orphan_problems(deployment))
    assert "node n3 deletes" in delete_log(deployment, old_log, "--discard-commits")
    wait_until(lambda: not list_orphan_problems(deployment))
    wait_for_logs(deployment, lambda log: log["can_fail_over"])
    deployment.kill_node("n3")
    stored_ids = list_stored_ids(deployment, "n3")
    assert old_log["log_id"] not in stored_ids and logs["log-2"]["log_id"] in stored_ids


def test_node_with_superseded_replica_is_removed_only_on_request(deployment):
    deployment.start_cluster("--nodes=6", "--racks=3", "--logs=1")
    append_to_log(deployment, "log-1", "kept")
    old_log = wait_for_logs(deployment, lambda log: log["can_fail_over"])["log-1"]
    recover_log(deployment, old_log)
    node_option = f"--node={old_log['standbys'][0]}"
    drain = deployment.run_executable("node", "drain", node_option, "--wait",
                                      f"--config={deployment.config_path}")
    assert "superseded replica of log_name=log-1" in drain.stderr
    assert not list_orphan_problems(deployment)
    removal = "node", "remove", node_option, "--timeout=60s"
    assert old_log["log_id"] in deployment.run_command(*removal, expected_status=2)
    deployment.run_command(*removal, "--abandon-superseded")
    assert read_log(deployment, "log-1") == ["kept"]


def test_writer_of_recovered_log_is_refused_before_its_timeout(deployment):
    deployment.start_cluster("--logs=1")
    log = wait_for_logs(deployment, lambda log: log["can_fail_over"])["log-1"]
    writer = deployment.start_command("append", "--log=log-1", "--timeout=1h")
    writer.stdin.write(format_commit_line("first"))
    assert "confirmed" in writer.stdout.readline()
    # A stop, and the restart of every node, must not end the writer.
    run_log_command(deployment, "stop", "log-1")
    writer.stdin.write(format_commit_line("second"))
    deployment.kill_nodes()
    for node in NODES:
        deployment.start_node(node)
    run_log_command(deployment, "start", "log-1")
    assert "confirmed" in writer.stdout.readline()
    wait_for_logs(deployment, lambda log: log["can_fail_over"])
    recover_log(deployment, list_logs(deployment)["log-1"])
    output, _ = writer.communicate(format_commit_line("late"), timeout=TIMEOUT_SECONDS)
    assert json.loads(output)["outcome"] == "refused" and "log_mismatch" in output
    assert log["log_id"] in output
    assert read_log(deployment, "log-1") == ["first", "second"]
