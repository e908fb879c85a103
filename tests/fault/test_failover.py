"""Failures of processes, disks and etcd under load."""

import json
import re
import select
import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from deployment import NODES, format_commit_line, get_node_status, has_problem
from node_faults import (cap_bandwidth, cut_power, delay_flushes, fail_flush, kill_process, pause_process,
                         stall_disk, terminate_process, wipe_disk)

ROLES = ("primary", "standby", "spare")


def assert_log_is_unavailable(deployment, expected_problem):
    deployment.wait_for_status(lambda status: has_problem(status, expected_problem))
    # The writer cannot open, so the commit is never sent. The history check would reject it in the log.
    assert '"outcome":"refused"' in deployment.run_command(
        "append", "--timeout=3s", input_text=format_commit_line("payout"), expected_status=1)


@pytest.mark.parametrize("inject_fault", [kill_process, terminate_process, pause_process, cut_power,
                                          fail_flush, stall_disk, delay_flushes, cap_bandwidth, wipe_disk])
def test_commits_continue_without_the_faulty_node(deployment, run_checked_load, inject_fault):
    with run_checked_load():
        for role in ROLES:
            node = deployment.wait_until_synchronized()[role]
            with inject_fault(deployment, node):
                deployment.wait_until_replaced(node)
                deployment.wait_for_commits(200)


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_member_with_an_old_disk_waits_for_the_other_member(deployment, run_checked_load, role):
    with run_checked_load("--set=failure_timeout=2s"):
        for node in NODES:
            deployment.wait_until_synchronized()
            with kill_process(deployment, node):
                shutil.copytree(deployment.get_data_directory(node), deployment.directory / node)
        roles = deployment.wait_until_synchronized()
        deployment.wait_for_commits(200)
        old_nodes = [roles[role], roles["spare"]]
        (current_node,) = set(NODES) - set(old_nodes)
        with pause_process(deployment, "etcd1"):
            for node in NODES:
                deployment.kill_node(node)
        for node in old_nodes:
            shutil.rmtree(deployment.get_data_directory(node))
            (deployment.directory / node).rename(deployment.get_data_directory(node))
            deployment.start_node(node)
        assert_log_is_unavailable(deployment, "cannot continue alone")
        deployment.start_node(current_node)


@pytest.mark.parametrize("second_role", ["standby", "spare"])
def test_second_failure_during_an_epoch_change_loses_nothing(deployment, run_checked_load, second_role):
    with run_checked_load("--set=failure_timeout=2s"):
        roles = deployment.wait_until_synchronized()
        # The candidate fences the old epoch, but cannot flush the start of the new one.
        deployment.inject_fault(roles[second_role], "--stall=1h")
        with kill_process(deployment, roles["primary"]):
            deployment.wait_for_status(
                lambda status: get_node_status(status, roles["standby"])["role"] == "candidate")
            with cut_power(deployment, roles[second_role]):
                assert not deployment.get_status()["writable"]


def test_resumed_primary_confirms_nothing_that_follows_the_promotion(deployment):
    deployment.start_cluster()
    writer = deployment.start_command("append", "--timeout=80s")
    writer.stdin.write(format_commit_line("old epoch"))
    assert json.loads(writer.stdout.readline()) == {"outcome": "confirmed", "lsn": 1}
    roles = deployment.wait_until_synchronized()
    # The paused writer stays connected to the old primary, and neither of them has seen the promotion.
    writer.send_signal(signal.SIGSTOP)
    with pause_process(deployment, roles["primary"]):
        deployment.wait_until_replaced(roles["primary"])
        deployment.append_records(["new epoch"])
        deployment.signal_nodes(signal.SIGSTOP, roles["standby"], roles["spare"])
        writer.stdin.write(format_commit_line("late"))
    writer.send_signal(signal.SIGCONT)
    assert select.select([writer.stdout], [], [], 1)[0] == []
    deployment.signal_nodes(signal.SIGCONT, roles["standby"], roles["spare"])
    assert json.loads(writer.stdout.readline()) == {"outcome": "confirmed", "lsn": 3}
    for node in NODES:
        assert deployment.read_records(f"--node={node}") == ["old epoch", "new epoch", "late"]


@pytest.mark.parametrize("surviving_role", ROLES)
def test_last_node_confirms_nothing_until_another_returns(deployment, run_checked_load, surviving_role):
    with run_checked_load():
        roles = deployment.wait_until_synchronized()
        first_node, second_node = (roles[role] for role in ROLES if role != surviving_role)
        with kill_process(deployment, first_node):
            deployment.wait_until_replaced(first_node)
            with kill_process(deployment, second_node):
                assert_log_is_unavailable(deployment, "no standby is reachable")
            deployment.wait_for_commits(200)


def test_two_nodes_of_one_rack_confirm_nothing(deployment, run_checked_load):
    with run_checked_load("--set=nodes.n2.rack=rack1"), kill_process(deployment, "n3"):
        assert_log_is_unavailable(deployment, "outside rack=rack1")


def test_etcd_outage_delays_only_epoch_changes(deployment, run_checked_load):
    with run_checked_load("--set=failure_timeout=2s"):
        primary = deployment.wait_until_synchronized()["primary"]
        with pause_process(deployment, "etcd1"):
            assert deployment.wait_for_commits(2000)["primary"] == primary
            deployment.kill_node(primary)
            assert_log_is_unavailable(deployment, "etcd is unavailable")
        deployment.wait_until_replaced(primary)
        deployment.start_node(primary)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("etcd_member", ["etcd1", "etcd2", "etcd3"])
def test_failover_works_without_one_etcd_member(deployment, run_checked_load, etcd_member, signal_number):
    with run_checked_load("--etcd-members=3"):
        primary = deployment.wait_until_synchronized()["primary"]
        deployment.signal_nodes(signal_number, etcd_member)
        with kill_process(deployment, primary):
            deployment.wait_until_replaced(primary)


def test_slow_standby_without_a_spare_still_confirms(deployment, run_checked_load):
    with run_checked_load("--nodes=2"):
        with delay_flushes(deployment, deployment.get_status()["standbys"][0]):
            deployment.wait_for_commits(500)


def test_stall_of_all_disks_changes_no_epoch(deployment, run_checked_load):
    with run_checked_load("--set=failure_timeout=2s"):
        roles = deployment.wait_until_synchronized()
        epoch = deployment.get_status()["epoch"]
        with ExitStack() as stalls:
            for role in reversed(ROLES):
                stalls.enter_context(stall_disk(deployment, roles[role]))
            assert_log_is_unavailable(deployment, "a flush has been pending")
        assert deployment.wait_for_commits(200)["epoch"] == epoch


def test_each_switchover_takes_exactly_one_epoch(deployment, run_checked_load):
    with run_checked_load("--set=failure_timeout=2s"):
        initial_epoch = deployment.get_status()["epoch"]
        for epoch in range(initial_epoch + 1, initial_epoch + 51):
            assert deployment.run_command("switchover", "--timeout=60s").endswith(f" of epoch {epoch}\n")


def test_standby_can_accept_all_clients_without_growing_its_descriptor_table(deployment):
    deployment.start_cluster("--set=max_connections=1000")
    standby = deployment.wait_until_synchronized()["standby"]
    process_status = Path(f"/proc/{deployment.get_pid(standby)}/status").read_text()
    assert int(re.search(r"FDSize:\s+(\d+)", process_status)[1]) > 1000
