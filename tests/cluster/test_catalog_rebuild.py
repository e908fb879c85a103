"""etcd loses the catalog, or is restored from an old backup."""

import base64
import json
import shutil
import time

import pytest

from deployment import NODES, wait_until
from etcd_control import run_etcdctl
from many_logs import append_to_log, create_logs, get_cluster_status, list_logs, wait_for_logs

CLUSTER_PREFIX = "/rwal/logs/default/"


def read_keys(deployment):
    entries = json.loads(run_etcdctl(deployment, "get", "--prefix", "--write-out=json",
                                     CLUSTER_PREFIX))["kvs"]
    return {base64.b64decode(entry["key"]).decode(): base64.b64decode(entry["value"]).decode()
            for entry in entries}


def restore_keys(deployment, keys):
    run_etcdctl(deployment, "del", "--prefix", CLUSTER_PREFIX)
    for key in sorted(keys, reverse=True):
        run_etcdctl(deployment, "put", key, keys[key])


def wait_until_stale(deployment, *nodes):
    wait_until(lambda: any(problem["kind"] == "etcd_catalog_stale" and set(nodes) <= set(problem["nodes"])
                           for problem in get_cluster_status(deployment)["problems"]))


def rebuild_etcd(deployment):
    """A node that has just started may not have opened its replicas."""
    wait_until(lambda: deployment.run_executable("etcd", "rebuild", f"--config={deployment.config_path}",
                                                 expected_status=None).returncode == 0)


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_rebuild_restores_all_logs_after_etcd_is_emptied(deployment, restarts_nodes):
    deployment.start_cluster("--logs=130")
    append_to_log(deployment, "log-7", "before")
    log_ids = {name: log["log_id"] for name, log in list_logs(deployment).items()}
    run_etcdctl(deployment, "del", "--prefix", "/rwal/")
    if restarts_nodes:
        deployment.kill_nodes()
        for node in NODES:
            deployment.start_node(node)
        deployment.wait_for_status(lambda status: len(status["nodes"]) == 3)
    wait_until_stale(deployment, *NODES)
    assert not any(log["can_fail_over"] for name, log in list_logs(deployment).items() if name != "default")
    wait_until(lambda: (status := get_cluster_status(deployment))["cannot_fail_over_count"]
               == status["log_count"])
    assert "etcd has lost changes" in create_logs(deployment, "log-7", expected_status=1)
    rebuild_etcd(deployment)

    wait_for_logs(deployment, lambda log: log["can_fail_over"])
    assert {name: log["log_id"] for name, log in list_logs(deployment).items()} == log_ids
    assert "records of 0 of the 130" in deployment.run_command("etcd", "rebuild")
    create_logs(deployment, "new")
    deployment.kill_node(list_logs(deployment)["log-7"]["primary"])
    append_to_log(deployment, "log-7", "after")
    assert deployment.read_records("--log=log-7") == ["before", "after"]


def test_old_backup_does_not_activate_pair_that_moves_have_replaced(deployment):
    deployment.start_cluster("--nodes=6", "--racks=3", "--logs=1")
    append_to_log(deployment, "log-1", "first")
    log = list_logs(deployment)["log-1"]
    old_pair = [log["primary"], *log["standbys"]]
    for node in old_pair:
        deployment.kill_node(node)
    backup = read_keys(deployment)
    for node in old_pair:
        for name in "catalog", "volume":
            shutil.copy(deployment.get_data_directory(node) / name, deployment.directory / f"{node}.{name}")
        deployment.start_node(node)
    wait_for_logs(deployment, lambda log: log["can_fail_over"])
    for node in log["replicas"]:
        deployment.run_command("node", "drain", f"--node={node}", "--wait", "--timeout=60s")
    append_to_log(deployment, "log-1", "second")

    deployment.kill_nodes(old_pair)
    restore_keys(deployment, backup)
    for node in old_pair:
        for name in "catalog", "volume":
            shutil.copy(deployment.directory / f"{node}.{name}", deployment.get_data_directory(node) / name)
        deployment.start_node(node)
    wait_until_stale(deployment, *old_pair)
    time.sleep(2)  # Without the check of the generation, the pair reserves an epoch within this time.
    assert read_keys(deployment) == backup

    rebuild_etcd(deployment)
    wait_for_logs(deployment, lambda log: log["can_fail_over"] and not set(old_pair) & set(log["replicas"]))
    assert deployment.read_records("--log=log-1") == ["first", "second"]


def test_missing_entry_deletes_no_data(deployment):
    deployment.start_cluster("--logs=2")
    append_to_log(deployment, "log-1", "kept")
    run_etcdctl(deployment, "del", f"{CLUSTER_PREFIX}entries/log-1")
    deployment.kill_nodes()
    for node in NODES:
        deployment.start_node(node)
    assert deployment.read_records("--log=log-1") == ["kept"]
    assert "rwal etcd rebuild" in create_logs(deployment, "log-1", expected_status=1)
    rebuild_etcd(deployment)
    create_logs(deployment, "log-1", "log-3")
    assert deployment.read_records("--log=log-1") == ["kept"]
