"""A log that continues after a restore ends before its predecessor, or another successor, starts."""

import signal

import pytest

from deployment import NODES, wait_until
from etcd_control import delete_record
from test_one_history import append_at_other_site, list_restored_site, start_nodes


def start_restored_log(deployment):
    deployment.run_command("restore", "--node=n1", *list_restored_site(deployment))
    start_nodes(deployment, *list_restored_site(deployment))
    append_at_other_site(deployment, "restored")


def assert_restored_log_has_ended(deployment):
    assert "superseded" in deployment.run_command("serve", "--node=n1", *list_restored_site(deployment),
                                                  expected_status=1)


@pytest.fixture
def old_log_id(deployment, file_url):
    """Archives one commit, and kills the nodes."""
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    log_id = deployment.get_status()["log_id"]
    deployment.kill_nodes()
    return log_id


def test_reinstate_is_refused_until_the_restored_log_is_stopped_and_then_ends_it(deployment, old_log_id):
    start_restored_log(deployment)
    assert "is running" in deployment.run_command("reinstate", expected_status=1)
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    assert "--assume-stopped" in deployment.run_command("reinstate", expected_status=1)
    deployment.kill_nodes()
    deployment.run_command("reinstate")
    assert_restored_log_has_ended(deployment)
    assert "was not superseded" in deployment.run_command("reinstate")


@pytest.mark.parametrize("loses_record", [False, True])
def test_reinstated_log_rejects_an_lsn_of_the_restored_log(deployment, old_log_id, loses_record):
    start_restored_log(deployment)
    deployment.kill_nodes()
    deployment.run_command("reinstate")
    if loses_record:
        delete_record(deployment)
    start_nodes(deployment)
    wait_until(lambda: deployment.run_command("etcd", "rebuild", expected_status=None))
    deployment.append_records(["second", "third"])
    assert "log_mismatch" in deployment.run_command("read", "--from=3", "--timeout=60s", expected_status=1)
    assert deployment.read_records("--from=2") == ["second", "third"]
    assert deployment.read_records("--from=3", f"--log-id={old_log_id}") == ["third"]


def test_second_restore_of_a_log_is_refused_until_the_first_is_stopped_and_then_ends_it(
    deployment, old_log_id
):
    start_restored_log(deployment)
    restore = ("restore", "--node=n1", f"--log-id={old_log_id}", "--set=log_name=second",
               "--set=nodes.n1.data_directory=second-n1")
    assert "is running" in deployment.run_command(*restore, expected_status=1)
    deployment.kill_nodes()
    deployment.run_command(*restore)
    assert_restored_log_has_ended(deployment)


def test_recovery_is_refused_if_the_successor_of_the_directory_was_restored(deployment, old_log_id):
    deployment.run_command("recover", "--node=n1", "--accept-loss-after=1", "--keep-unverified")
    start_restored_log(deployment)
    assert "superseded" in deployment.run_command("recover", "--node=n2", "--accept-loss-after=1",
                                                  expected_status=1)
