"""Drain, replacement and new nodes, while every commit is verified."""

import json
import shutil
import signal
import time
from contextlib import contextmanager

from deployment import NODES, TIMEOUT_SECONDS, wait_until
from many_logs import (append_to_log, create_logs, get_cluster_status, list_logs, replace_etcd_member,
                       wait_for_logs)


def is_redundant(log):
    return log["writable"] and log["can_fail_over"] and len(log["replicas"]) == 3


@contextmanager
def run_verified_load(deployment, log_count):
    bench = deployment.start_command("bench", "--json", f"--logs={log_count}", "--rate=1000", "--duration=1h",
                                     "--timeout=60s")
    wait_for_logs(deployment, lambda log: log["commit_lsn"] > 0)
    yield
    start = wait_for_logs(deployment, is_redundant)
    wait_for_logs(deployment, lambda log: log["commit_lsn"] > start[log["log"]]["commit_lsn"])
    bench.send_signal(signal.SIGINT)
    report = json.loads(bench.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert bench.returncode == 0
    assert report["offered_count"] == report["confirmed_count"] == report["verified_count"] > 0


def count_stored_replicas(deployment, node):
    """Stops the node."""
    deployment.kill_node(node, signal.SIGTERM)
    output = deployment.run_executable("inspect", str(deployment.get_data_directory(node))).stdout
    return output.count("\nlog=")


def wait_for_deletions(deployment, node, count):
    log_path = deployment.config_path.with_name(f"{node}.log")
    wait_until(lambda: log_path.read_text().count("deleted the replica") >= count)


def test_clients_follow_when_all_replicas_move(deployment):
    deployment.start_cluster("--nodes=6", "--racks=3", "--logs=12")
    with run_verified_load(deployment, 12):
        for node in "n1", "n2", "n3":
            deployment.run_command("node", "drain", f"--node={node}", "--wait", "--timeout=60s")
        assert all(set(log["replicas"]) == {"n4", "n5", "n6"}
                   for log in wait_for_logs(deployment, is_redundant).values())
    assert "add a node in rack=rack1" in deployment.run_command("node", "drain", "--node=n4",
                                                                expected_status=1)
    assert "rwal node drain" in deployment.run_command("node", "remove", "--node=n4", expected_status=2)
    assert [node["state"]
            for node in get_cluster_status(deployment)["nodes"]] == ["draining"] * 3 + ["active"] * 3
    wait_for_deletions(deployment, "n1", 6)
    assert count_stored_replicas(deployment, "n1") == 0
    deployment.run_command("node", "remove", "--node=n1", "--timeout=60s")

    deployment.run_command("node", "resume", "--node=n2", "--timeout=60s")
    wait_until(lambda: [node["replica_count"]
                        for node in get_cluster_status(deployment)["nodes"]] == [7, 1, 13, 7, 13])


def test_lost_controller_is_replaced_and_deletes_its_old_replicas_when_it_returns(deployment):
    deployment.start_cluster("--nodes=6", "--racks=3", "--logs=24", "--set=replacement_delay=1s")
    with run_verified_load(deployment, 24):
        deployment.kill_node("n1")
        wait_for_logs(deployment, lambda log: is_redundant(log) and "n1" not in log["replicas"])
        deployment.run_command("node", "drain", "--node=n1", "--wait", "--timeout=60s")
        deployment.start_node("n1")
        wait_for_deletions(deployment, "n1", 12)
    assert count_stored_replicas(deployment, "n1") == 0


def test_node_that_restarts_within_replacement_delay_keeps_its_replicas(deployment):
    deployment.start_cluster("--nodes=4", "--racks=3", "--logs=4")
    generation = get_cluster_status(deployment)["catalog_generation"]
    deployment.kill_node("n4")
    time.sleep(2)  # The controller now counts it as unreachable.
    deployment.start_node("n4")
    wait_for_logs(deployment, is_redundant)
    assert get_cluster_status(deployment)["catalog_generation"] == generation


def test_added_node_gets_its_share_of_replicas_and_roles(deployment):
    deployment.start_cluster("--logs=24")
    address = f"127.0.0.1:{deployment.base_port + 6}"
    with run_verified_load(deployment, 24):
        deployment.start_node("n4", "--set=nodes.n4.rack=rack1", f"--set=nodes.n4.address={address}")
        addition = ["node", "add", "--node=n4", f"--address={address}", "--timeout=60s"]
        assert "needs --rack" in deployment.run_command(*addition, expected_status=2)
        deployment.run_command(*addition, "--rack=rack1")

        def has_share():
            node = get_cluster_status(deployment)["nodes"][-1]
            return node["replica_count"] > 10 and node["primary_count"] + node["standby_count"] > 2
        wait_until(has_share, interval_seconds=0.5)


def test_last_copy_survives_when_both_members_have_lost_their_disks(deployment):
    deployment.start_cluster("--nodes=4", "--racks=3", "--logs=1")
    append_to_log(deployment, "log-1", "irreplaceable")
    wait_until(lambda: deployment.read_records("--log=log-1", "--node=n1") == ["irreplaceable"])
    deployment.kill_node("n1")
    deployment.run_command("node", "drain", "--node=n1", "--wait", "--timeout=60s")
    others = "n2", "n3", "n4"
    deployment.kill_nodes(others)
    for node in others:
        shutil.rmtree(deployment.get_data_directory(node))
        deployment.start_node(node)
    deployment.start_node("n1")
    log_path = deployment.config_path.with_name("n1.log")
    wait_until(lambda: "keeping the replica" in log_path.read_text())
    assert count_stored_replicas(deployment, "n1") == 1
    deployment.run_executable("verify", str(deployment.get_data_directory("n1")), "--log=log-1")


def test_log_set_changes_budget_and_primary_rack_of_running_log(deployment):
    deployment.start_cluster("--set=node_budget=1GB")
    create_logs(deployment, "wallet", "--primary-rack=rack2")
    assert list_logs(deployment)["wallet"]["primary"] == "n2"
    deployment.run_command("log", "set", "wallet", "--budget=512MiB", "--primary-rack=rack1", "--timeout=60s")
    wait_for_logs(deployment, lambda log: log["writable"] and log["primary"] == "n1")
    for _ in range(4):
        append_to_log(deployment, "wallet", *["x" * 1_000_000] * 75)
    for name, expected_status in ("unknown", 1), ("default", 2):
        deployment.run_command("log", "set", name, "--budget=1GB", expected_status=expected_status)


def test_logs_start_after_all_their_nodes_have_changed_their_addresses(deployment):
    deployment.start_cluster("--logs=3")
    append_to_log(deployment, "log-1", "before")
    wait_for_logs(deployment, is_redundant)
    config = deployment.config_path.read_text()
    deployment.kill_nodes()
    for index in range(3):
        config = config.replace(f"127.0.0.1:{deployment.base_port + 2 * index}",
                                f"127.0.0.1:{deployment.base_port + 10 + 2 * index}")
    deployment.config_path.write_text(config)
    additions = [("node", "add", f"--node={node}",
                  f"--address=127.0.0.1:{deployment.base_port + 10 + 2 * index}")
                 for index, node in enumerate(NODES)]
    for addition in additions:
        deployment.run_command(*addition, "--timeout=1s")
    for node in NODES:
        deployment.start_node(node)

    def repeat_additions():
        """No node was running to change the catalog."""
        results = [deployment.run_executable(*addition, "--timeout=1s", f"--config={deployment.config_path}",
                                             expected_status=None) for addition in additions]
        return all(result.returncode == 0 and "warning" not in result.stderr for result in results)
    wait_until(repeat_additions)
    wait_for_logs(deployment, is_redundant)
    append_to_log(deployment, "log-1", "after")
    assert deployment.read_records("--log=log-1") == ["before", "after"]


def test_drain_ends_after_its_controller_has_died(deployment):
    deployment.start_cluster("--nodes=6", "--racks=3", "--logs=100")
    with run_verified_load(deployment, 100):
        deployment.run_command("node", "drain", "--node=n5", "--timeout=60s")
        deployment.kill_node("n1")
        deployment.run_command("node", "drain", "--node=n5", "--wait", "--timeout=60s")
        deployment.start_node("n1")


def test_status_names_disks_that_are_all_slow(deployment):
    deployment.start_cluster("--logs=3")
    with run_verified_load(deployment, 3):
        for node in NODES:
            deployment.inject_fault(node, "--flush-delay=40ms")
        wait_until(lambda: "cause disk: its disk needs" in deployment.run_command("cluster", "status"))
        assert "No problems" not in deployment.run_command("cluster", "status")


def test_logs_fail_over_through_etcd_member_at_new_address(deployment):
    deployment.start_cluster("--etcd-members=3", "--logs=3")
    replace_etcd_member(deployment)
    deployment.kill_node("etcd1")
    deployment.kill_node(list_logs(deployment)["log-1"]["primary"])
    append_to_log(deployment, "log-1", "record")
