"""Threads of three instances read, modify and write shared balances, through faults and a restore."""

import os
import random
import shutil
import signal
import time

import pytest

import node_faults
from balance_engine import (OTHER_WRITER_ID, BalanceInstance, check_history, read_changes, read_events,
                            run_other_writer)
from deployment import NODES, wait_until
from engine_faults import NODE_FAULTS

SEED = int(os.environ.get("RWAL_BALANCES_SEED", "1"))
FAULT_COUNT = 8
CHANGES = [(1, "a", 0, 1), (2, "other", 4, 9), (4, "b", 0, 2)]
EVENTS = ["state 2 2 1 0 0 0 9", "confirmed a 1", "failed b outcome_unknown", "failed c unavailable"]


def restart_exited_instances(instances):
    for instance in instances:
        if (exit_status := instance.process.poll()) is None:
            continue
        errors = instance.wait_for_exit()
        expected_error = "writer_fenced" if instance.list_events("following") else "unavailable"
        is_expected_error = exit_status == 1 and errors.splitlines()[-1].startswith(expected_error)
        assert is_expected_error or exit_status == -signal.SIGKILL, f"{exit_status=}: {errors}"
        instance.start_process()


def wait_for_active_instance(instances):
    """Returns an instance that has confirmed commits since this call."""
    def find_active_instances():
        restart_exited_instances(instances)
        for instance in instances:
            count = len(instance.list_events("confirmed"))
            if count > initial_counts.setdefault(instance.process, count) + 20:
                active.append(instance)
        return active

    initial_counts = {}
    active = []
    wait_until(find_active_instances)
    return active[0]


def inject_faults(deployment, instances, generator):
    """Fails a node, the active instance and sometimes a follower, until another instance has taken over."""
    node = deployment.wait_until_synchronized()[generator.choice(["primary", "primary", "standby", "spare"])]
    active = wait_for_active_instance(instances)
    targets = dict.fromkeys([active, generator.choice(instances)])
    with generator.choice(NODE_FAULTS)(deployment, node):
        for instance in targets:
            time.sleep(generator.uniform(0, 0.2))
            instance.process.send_signal(generator.choice([signal.SIGKILL, signal.SIGSTOP]))
        wait_for_active_instance([instance for instance in instances if instance not in targets])
    for instance in targets:
        instance.process.send_signal(signal.SIGCONT)


def test_instances_have_equal_states_with_every_acknowledged_change(deployment):
    deployment.start_cluster(*node_faults.REFERENCE_PROFILE)
    deployment.run_command("checkpoint", "--consumer=checker", "--lsn=0", "--timeout=60s")
    instances = [BalanceInstance(deployment, name) for name in "abc"]
    generator = random.Random(SEED)
    with run_other_writer(deployment, rate=200):
        for _ in range(FAULT_COUNT):
            inject_faults(deployment, instances, generator)
        end_lsn = int(wait_for_active_instance(instances).list_events("state")[-1][1])

    def have_all_instances_caught_up():
        restart_exited_instances(instances)
        return all(any(int(state[1]) >= end_lsn for state in instance.list_events("state")[-1:])
                   for instance in instances)

    wait_until(have_all_instances_caught_up)
    for instance in instances:
        instance.kill_process()
    changes = read_changes(deployment)
    check_history(changes, read_events(deployment))
    assert {change[1].split("-")[0] for change in changes} > {OTHER_WRITER_ID}


@pytest.mark.parametrize("extra_changes, extra_events, message", [
    ([(5, "d", 0, 2)], [], "stale read"),
    ([(5, "b", 0, 3)], [], "duplicate commit"),
    ([], ["state 4 2 2 0 0 0 0"], "wrong state"),
    ([], ["state 4 4 2 0 0 0 9"], "wrong state"),
    ([], ["state 5 3 2 0 0 0 9"], "wrong state"),
    ([], ["confirmed d 4"], "lost commit"),
    ([], ["failed b writer_fenced"], "false refusal"),
])
def test_checker_detects_violation(extra_changes, extra_events, message):
    check_history(CHANGES, list(map(str.split, EVENTS)))
    with pytest.raises(AssertionError, match=message):
        check_history(CHANGES + extra_changes, list(map(str.split, EVENTS + extra_events)))


def test_commit_in_flight_during_restore_under_another_name_has_unknown_outcome(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    instance = BalanceInstance(deployment, "a")
    instance.wait_for_events("confirmed")
    deployment.wait_for_status(lambda status: status["archived_lsn"] > 0)
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    for node in NODES:
        deployment.kill_node(node)
        shutil.rmtree(deployment.get_data_directory(node))
    deployment.config_path.write_text(f'log_name = "restored"\n{deployment.config_path.read_text()}')
    deployment.run_command("restore", "--node=n1")
    for node in NODES:
        deployment.start_node(node)
    errors = instance.wait_for_exit()
    assert instance.process.returncode == 1 and "log_name=restored" in errors.splitlines()[-1], errors
    assert "log_mismatch" in errors.splitlines()[-1], errors
    assert "outcome_unknown" in {event[2] for event in instance.list_events("failed")}
