"""Nodes report each condition of etcd that prevents a failover, keep committing, and notice its repair."""

import signal

from deployment import NODES, has_problem
from etcd_control import (delete_record, enable_authentication, get_revision, read_record, run_etcdctl,
                          write_record)


def wait_for_problem(deployment, cause, remedy):
    deployment.wait_for_status(lambda status: any(
        cause in problem["description"] and remedy in problem["action"] for problem in status["problems"]))


def fail_over_after_repair(deployment):
    status = deployment.wait_for_status(
        lambda status: status["can_fail_over"] and not has_problem(status, "etcd"))
    deployment.kill_node(status["primary"])
    deployment.append_records(["after"])
    assert deployment.read_records() == ["before", "after"]


def test_checks_keep_the_revision_and_report_a_silent_etcd(deployment):
    deployment.start_cluster("--set=failure_timeout=2s")
    revision = get_revision(deployment)
    deployment.signal_nodes(signal.SIGSTOP, "etcd1")
    wait_for_problem(deployment, "etcd is unavailable", "majority")
    deployment.append_records(["before"])
    deployment.signal_nodes(signal.SIGCONT, "etcd1")
    # Only a write probe clears the problem.
    deployment.wait_for_status(lambda status: status["writable"] and not has_problem(status, "etcd"))
    assert get_revision(deployment) == revision


def test_exceeded_quota_is_reported(deployment, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", "100000")
    deployment.start_cluster()
    run_etcdctl(deployment, "put", "large", "x" * 100_000, check=False)
    wait_for_problem(deployment, "over its quota", "alarm disarm")
    deployment.append_records(["before"])
    run_etcdctl(deployment, "alarm", "disarm")
    fail_over_after_repair(deployment)


def test_authentication_can_be_enabled_and_its_password_corrected_without_a_restart(deployment):
    password_path = deployment.directory / "password"
    password_path.write_text("mistyped\n")
    deployment.start_cluster("--tls", "--set=etcd.user=rwal", f"--set=etcd.password_file={password_path}")
    enable_authentication(deployment)
    wait_for_problem(deployment, "invalid user ID or password", "etcd.password_file")
    assert ('status 400 "etcdserver: authentication failed, invalid user ID or password" (check etcd.user'
            in deployment.run_command("init", "--set=log_name=bonus", expected_status=1))
    deployment.append_records(["before"])
    password_path.write_bytes("\ufeffsecret\r\n".encode())
    fail_over_after_repair(deployment)
    assert "mistyped" not in deployment.read_node_logs()


def test_stale_record_stops_no_node_and_is_rebuilt(deployment):
    deployment.start_cluster()
    spare = deployment.wait_until_synchronized()["spare"]
    backup = read_record(deployment)
    assert "nothing was changed" in deployment.run_command("etcd", "rebuild")
    deployment.run_command("switchover", f"--to={spare}", "--timeout=60s")
    write_record(deployment, backup)
    wait_for_problem(deployment, "record is stale", "rwal etcd rebuild")
    deployment.append_records(["before"])
    assert f"log_id={backup['log_id']}" in deployment.run_command("etcd", "rebuild")
    fail_over_after_repair(deployment)


def test_lost_record_is_rebuilt_after_all_nodes_restart(deployment):
    deployment.start_cluster()
    deployment.append_records(["before"])
    deployment.wait_until_synchronized()
    delete_record(deployment)
    for node in NODES:
        deployment.kill_node(node)
    assert "does not answer" in deployment.run_command("etcd", "rebuild", expected_status=1)
    for node in NODES:
        deployment.start_node(node)
    deployment.wait_for_status(lambda status: {node["role"] for node in status["nodes"]} == {"starting"})
    wait_for_problem(deployment, "etcd has no record", "rwal etcd rebuild")
    deployment.run_command("etcd", "rebuild")
    fail_over_after_repair(deployment)


def test_node_without_a_record_does_not_start_unless_it_can_list_the_other_records(deployment):
    password_path = deployment.directory / "password"
    password_path.write_text("secret\n")
    deployment.start_cluster("--set=etcd.user=rwal", f"--set=etcd.password_file={password_path}")
    deployment.wait_until_synchronized()
    deployment.kill_node("n1")
    enable_authentication(deployment)
    for arguments in (["grant-permission", "rwal", "readwrite", "/rwal/logs/mistyped"],
                      ["revoke-permission", "rwal", "--prefix", "/rwal/logs/"]):
        run_etcdctl(deployment, "--user=root:unused", "role", *arguments)
    assert "has no other log_name" in deployment.run_command(
        "serve", "--node=n1", "--set=log_name=mistyped", expected_status=1)
