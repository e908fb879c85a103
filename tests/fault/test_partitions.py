"""Network partitions under load."""

import pytest

from deployment import has_problem, list_members
from isolated_deployment import IsolatedDeployment
from node_faults import drop_incoming_packets, drop_outgoing_packets, isolate_node, kill_process


@pytest.fixture
def deployment_class():
    return IsolatedDeployment


@pytest.mark.parametrize("role", ["primary", "standby", "spare"])
@pytest.mark.parametrize("partition_node", [isolate_node, drop_incoming_packets, drop_outgoing_packets])
def test_commits_continue_without_the_partitioned_node(deployment, run_checked_load, partition_node, role):
    with run_checked_load():
        node = deployment.wait_until_synchronized()[role]
        with partition_node(deployment, node):
            deployment.wait_until_replaced(node)
            deployment.wait_for_commits(200)


@pytest.mark.parametrize("links", [[("primary", "standby")], [("standby", "primary")],
                                   [("primary", "standby"), ("standby", "primary")]], ids=str)
def test_partition_between_members_settles_on_a_working_pair(deployment, run_checked_load, links):
    with run_checked_load("--set=failure_timeout=1s"):
        roles = deployment.wait_until_synchronized()
        with deployment.drop_packets((roles[source], roles[destination]) for source, destination in links):
            epoch = deployment.wait_for_status(
                lambda status: status["writable"] and roles["spare"] in list_members(status))["epoch"]
            assert deployment.wait_for_commits(8000)["epoch"] == epoch


def test_failover_waits_while_the_standby_cannot_reach_etcd(deployment, run_checked_load):
    with run_checked_load("--set=failure_timeout=1s"):
        roles = deployment.wait_until_synchronized()
        with deployment.drop_packets([(roles["standby"], "etcd1")]):
            deployment.wait_for_commits(200)
            with kill_process(deployment, roles["primary"]):
                deployment.wait_for_status(lambda status: has_problem(status, "etcd is unavailable"))


def test_commits_with_lost_confirmations_appear_once(deployment, run_checked_load):
    with run_checked_load():
        primary = deployment.wait_until_synchronized()["primary"]
        with deployment.drop_packets([(primary, "client")]):
            deployment.wait_for_status(lambda status: status["primary"] != primary)
            with kill_process(deployment, primary):
                deployment.wait_for_commits(200)
