"""A node that clients can reach, but that is cut off from etcd and the other nodes."""

import time

import pytest

from deployment import wait_until
from isolated_deployment import IsolatedDeployment
from many_logs import append_to_log, create_logs, wait_for_logs
from test_many_log_promises import NODES, SixNodeDeployment


@pytest.fixture
def deployment_class():
    return IsolatedDeployment


def test_new_clients_never_get_the_deleted_log_of_a_name_that_was_created_again(deployment):
    deployment.waits_for_prewriting = False
    deployment.start_cluster()
    create_logs(deployment, "wallet")
    append_to_log(deployment, "wallet", "old")
    log = wait_for_logs(deployment, lambda log: log["can_fail_over"])["wallet"]
    (spare,) = set(log["replicas"]) - {log["primary"], *log["standbys"]}
    assert deployment.read_records("--log=wallet", f"--node={spare}", "--to=1") == ["old"]
    deletion = "log", "delete", "wallet", f"--log-id={log['log_id']}", "--discard-commits"
    links = [(spare, host) for host in (log["primary"], *log["standbys"], "etcd1")]
    with deployment.drop_packets(links + [link[::-1] for link in links]):
        # The spare's last read of etcd expires.
        time.sleep(2)
        with deployment.drop_packets([("client", spare)]):
            wait_until(lambda: deployment.run_command(*deletion, expected_status=None))
            create_logs(deployment, "wallet")
            append_to_log(deployment, "wallet", "new")
        # Each client starts with a random node.
        for _ in range(20):
            assert deployment.read_records("--log=wallet", "--to=1") == ["new"]
        assert "old" not in deployment.run_command("read", "--log=wallet", f"--node={spare}", "--to=1",
                                                   "--timeout=1s", expected_status=1).split('"')


def test_quorum_serves_new_clients_while_etcd_is_unreachable(deployment):
    deployment.waits_for_prewriting = False
    deployment.start_cluster()
    create_logs(deployment, "wallet")
    log = wait_for_logs(deployment, lambda log: log["can_fail_over"])["wallet"]
    members = [log["primary"], *log["standbys"]]
    deployment.kill_nodes(set(log["replicas"]) - set(members))
    with deployment.drop_packets((node, "etcd1") for node in members):
        # The members' last reads of etcd expire.
        time.sleep(2)
        append_to_log(deployment, "wallet", "first")
        assert deployment.read_records("--log=wallet") == ["first"]


@pytest.mark.parametrize("command", ["delete", "stop"])
def test_node_that_has_not_detected_its_partition_serves_no_ended_log(deployment, command):
    deployment.waits_for_prewriting = False
    # This extends the interval in which the spare counts its peers as connected.
    deployment.start_cluster("--set=failure_timeout=2m")
    create_logs(deployment, "wallet")
    append_to_log(deployment, "wallet", "old")
    log = wait_for_logs(deployment, lambda log: log["can_fail_over"])["wallet"]
    (spare,) = set(log["replicas"]) - {log["primary"], *log["standbys"]}
    assert deployment.read_records("--log=wallet", f"--node={spare}", "--to=1") == ["old"]
    options = {"delete": [f"--log-id={log['log_id']}", "--discard-commits"],
               "stop": [f"--assume-stopped={spare}"]}[command]
    links = [(spare, host) for host in (log["primary"], *log["standbys"], "etcd1")]
    with deployment.drop_packets(links + [link[::-1] for link in links]):
        with deployment.drop_packets([("client", spare)]):
            wait_until(lambda: deployment.run_command("log", command, "wallet", *options,
                                                      expected_status=None))
        result = deployment.run_executable("read", f"--servers={deployment.get_address(spare)}",
                                           "--log=wallet", "--to=1", "--timeout=2s", expected_status=1)
    assert '"old"' not in result.stdout


@pytest.mark.parametrize("deployment_class", [SixNodeDeployment])
def test_deletion_fails_while_a_quorum_has_neither_etcd_nor_the_deletion(deployment):
    deployment.start_cluster()
    create_logs(deployment, "wallet")
    log = wait_for_logs(deployment, lambda log: log["can_fail_over"])["wallet"]
    members = [log["primary"], *log["standbys"]]
    links = [(node, host) for node in set(NODES) - set(members) for host in (*members, "etcd1")]
    with deployment.drop_packets(links + [link[::-1] for link in links]):
        output = deployment.run_command("log", "delete", "wallet", f"--log-id={log['log_id']}",
                                        "--discard-commits", expected_status=1)
    assert "reaches no quorum" in output
