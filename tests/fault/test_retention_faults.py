"""A full log or file system, reseeding, damaged segments and an archive outage."""

from contextlib import nullcontext
from pathlib import Path

import pytest

from deployment import NODES, Deployment, get_node_status, has_problem, list_members, parse_json_lines
from isolated_deployment import IsolatedDeployment
from node_faults import flip_bit, kill_process, restart_all_nodes, wipe_disk

MIB = 1 << 20


def generate_records(record_count):
    """Returns distinct records of 512 KiB."""
    return [f"{index:08}" * 65536 for index in range(record_count)]


def fill_log(deployment, records):
    """Appends `records`, of which some must be refused with log_full. Returns the confirmed ones."""
    outcomes = parse_json_lines(deployment.append_records(records, expected_status=None))
    assert {outcome.get("reason") for outcome in outcomes} == {None, "log_full"}
    return [record for record, outcome in zip(records, outcomes, strict=True) if "lsn" in outcome]


def start_cluster_on_small_file_systems(deployment):
    deployment.start_cluster()
    for node in NODES:
        with wipe_disk(deployment, node):
            deployment.resize_file_system(node, 64 * MIB)
        deployment.wait_until_synchronized()


@pytest.mark.parametrize("deployment_class, start_cluster, min_append_count", [
    (Deployment, Deployment.start_cluster, 64), (IsolatedDeployment, start_cluster_on_small_file_systems, 1)])
def test_failover_and_restart_work_while_the_log_is_full(deployment, start_cluster, min_append_count):
    def assert_log_is_full():
        """Returns the primary."""
        status = deployment.wait_for_status(lambda status: status["primary"])
        output = deployment.append_records(records[:1], expected_status=1)
        assert "log_full" in output and "ledger" in output
        return status["primary"]

    start_cluster(deployment)
    deployment.run_command("checkpoint", "--consumer=ledger", "--lsn=0", "--timeout=60s")
    records = generate_records(512)
    confirmed_records = fill_log(deployment, records)
    commit_count = len(confirmed_records)
    with kill_process(deployment, assert_log_is_full()):
        assert_log_is_full()
    restart_all_nodes(deployment)
    assert_log_is_full()
    assert deployment.read_records() == confirmed_records
    deployment.run_command("checkpoint", "--consumer=ledger", f"--lsn={commit_count}", "--timeout=60s")
    deployment.append_records(records[:min(64, max(min_append_count, commit_count // 2))])


@pytest.mark.parametrize("stop_node", [kill_process, wipe_disk])
def test_spare_behind_the_trim_position_is_reseeded_under_load(deployment, run_checked_load, stop_node):
    with run_checked_load(rate=40_000):
        spare = deployment.wait_until_synchronized()["spare"]
        with stop_node(deployment, spare):
            stop_lsn = deployment.wait_for_commits(200)["commit_lsn"]
            deployment.wait_for_status(lambda status: status["first_lsn"] > stop_lsn)
        roles = deployment.wait_until_synchronized()
        assert get_node_status(deployment.get_status(), spare)["reseed_count"] > 0
        with kill_process(deployment, roles["primary"]):
            deployment.wait_for_commits(200)


@pytest.mark.parametrize("damage_segment", [flip_bit, Path.unlink])
@pytest.mark.parametrize("is_running", [True, False])
def test_damaged_segment_is_repaired_and_never_served(deployment, damage_segment, is_running):
    deployment.start_cluster()
    records = generate_records(48)
    deployment.append_records(records)
    for node in NODES:
        deployment.wait_until_synchronized()
        deployment.wait_for_status(lambda status: get_node_status(status, node)["durable_lsn"] == 48)
        with nullcontext() if is_running else kill_process(deployment, node):
            damage_segment(deployment.get_data_directory(node) / "segment-0000")
        assert deployment.read_records(f"--node={node}") == records
        deployment.wait_for_status(
            lambda status: get_node_status(status, node).get("repair_count") and not status["problems"])
    # After a restart no node has the commits in memory, and each disk holds only a repaired copy.
    restart_all_nodes(deployment)
    for node in NODES:
        assert deployment.read_records(f"--node={node}") == records


def test_archive_outage_with_a_failover_discards_nothing(deployment, run_checked_load, file_url):
    with run_checked_load(f"--set=archive_url={file_url}", rate=40_000):
        primary = deployment.wait_until_synchronized()["primary"]
        unmounted_directory = (deployment.directory / "archive").rename(deployment.directory / "unmounted")
        deployment.wait_for_status(
            lambda status: has_problem(status, "log_full") and has_problem(status, "archiving fails"))
        with kill_process(deployment, primary):
            status = deployment.wait_for_status(lambda status: status["primary"])
            assert status["first_lsn"] <= status["archived_lsn"] + 1
        unmounted_directory.rename(deployment.directory / "archive")
        deployment.wait_for_status(lambda status: status["first_lsn"] > 1)


def test_log_full_advises_a_repair_while_archiving_fails(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.wait_until_synchronized()
    (deployment.directory / "archive").rename(deployment.directory / "unmounted")
    fill_log(deployment, generate_records(640))
    status = deployment.wait_for_status(
        lambda status: has_problem(status, "log_full") and has_problem(status, "archiving fails"))
    [action] = [problem["action"] for problem in status["problems"] if problem["kind"] == "log_full"]
    assert "restore access to archive_url" in action


@pytest.mark.parametrize("deployment_class", [IsolatedDeployment])
def test_full_file_systems_refuse_commits_and_lose_nothing(deployment):
    start_cluster_on_small_file_systems(deployment)
    records = generate_records(160)
    confirmed_records = fill_log(deployment, records)
    assert has_problem(deployment.get_status(), "the file system is full")

    for node in NODES:
        deployment.resize_file_system(node, 300 * MIB)
    deployment.wait_for_status(lambda status: status["writable"] and not status["problems"])
    deployment.append_records(records)
    for node in NODES:
        assert deployment.read_records(f"--node={node}") == confirmed_records + records


@pytest.mark.parametrize("deployment_class", [IsolatedDeployment])
def test_spare_replaces_a_member_whose_file_system_is_full(deployment, run_checked_load):
    with run_checked_load(rate=10_000):
        roles = deployment.wait_until_synchronized()
        full_node = roles["spare"]
        with wipe_disk(deployment, full_node):
            deployment.resize_file_system(full_node, 160 * MIB)
        deployment.wait_for_status(lambda status: get_node_status(status, full_node)["synchronized"])
        with kill_process(deployment, roles["standby"]):
            deployment.wait_for_status(lambda status: full_node in list_members(status))
        deployment.wait_until_replaced(full_node)
        deployment.resize_file_system(full_node, 300 * MIB)
