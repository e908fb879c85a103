"""A restore, a reinstatement and a recovery keep what the archive knows about other branches and nodes."""

import shutil

import pytest

from certificates import list_tls_options
from deployment import NODES
from etcd_control import delete_record, run_etcdctl
from test_one_history import append_at_other_site, list_restored_site, start_nodes, wait_until_durable


def test_reinstate_finds_a_running_successor_that_has_no_record_and_no_archived_epoch(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    deployment.kill_nodes()
    site = list_restored_site(deployment)
    deployment.run_command("restore", "--node=n1", *site)
    # The uploads of the restored nodes do not reach the store that the command reads.
    shutil.copytree(deployment.directory / "archive", deployment.directory / "archive-copy")
    start_nodes(deployment, *site, f"--set=archive_url={file_url}-copy")
    append_at_other_site(deployment, "second")
    run_etcdctl(deployment, "del", "/rwal/logs/restored")
    assert "is running" in deployment.run_command("reinstate", expected_status=1)
    deployment.kill_nodes()
    deployment.run_command("reinstate")


def test_fork_of_an_undone_restore_is_known_to_the_archive_and_after_a_recovery(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive(*map(str, range(100)))
    wait_until_durable(deployment, 100)
    log_id = deployment.get_status()["log_id"]
    deployment.kill_nodes()
    delete_record(deployment)
    deployment.run_command("restore", "--node=n1", "--to-lsn=60", *list_restored_site(deployment))
    deployment.run_command("reinstate", f"--log-id={log_id}")

    def check_fork(*options):
        deployment.run_executable("read", *options, "--from=61", "--to=61")
        result = deployment.run_executable("read", *options, "--from=62", "--to=62", expected_status=1)
        assert "log_mismatch" in result.stderr

    deployment.run_command("recover", "--node=n1", "--keep-unverified", "--accept-loss-after=100")
    for node in NODES[1:]:
        shutil.rmtree(deployment.get_data_directory(node))
    start_nodes(deployment)
    check_fork(f"--config={deployment.config_path}", "--timeout=60s")
    check_fork(f"--archive={file_url}")


def test_restore_keeps_a_removal_after_its_restore_point(deployment, file_url):
    deployment.start_cluster("--tls", f"--set=archive_url={file_url}", "--set=failure_timeout=5s")
    removed_node = deployment.wait_until_synchronized()["spare"]
    members = sorted(set(NODES) - {removed_node})
    deployment.append_records(["first"])
    deployment.run_command("node", "remove", f"--node={removed_node}", "--timeout=60s")
    deployment.append_and_archive("second")
    deployment.kill_nodes()
    delete_record(deployment)
    for node in NODES:
        shutil.rmtree(deployment.get_data_directory(node))
    assert "removed_nodes" in deployment.run_command("restore", f"--node={removed_node}", expected_status=2)
    deployment.run_command("restore", f"--node={members[0]}", "--to-lsn=1")
    for node in members:
        deployment.start_node(node)
    deployment.append_records(["third"])
    assert "was removed" in deployment.run_command("history", *list_tls_options(removed_node),
                                                   expected_status=1)


@pytest.mark.parametrize("source", ["etcd", "archive"])
def test_recover_keeps_a_removal_that_its_directory_lacks(deployment, file_url, source):
    archive_options = [f"--set=archive_url={file_url}"] if source == "archive" else []
    deployment.start_cluster("--tls", *archive_options, "--set=failure_timeout=5s")
    deployment.append_records(["first"])
    deployment.wait_until_synchronized()
    deployment.kill_nodes()
    shutil.copytree(deployment.get_data_directory("n1"), deployment.directory / "stale")
    start_nodes(deployment)
    deployment.wait_until_synchronized()
    deployment.run_command("node", "remove", "--node=n3", "--timeout=60s")
    if source == "archive":
        deployment.append_and_archive("second")
    deployment.kill_nodes()
    if source == "archive":
        delete_record(deployment)
    for node in NODES:
        shutil.rmtree(deployment.get_data_directory(node))
    (deployment.directory / "stale").rename(deployment.get_data_directory("n1"))
    command = ["recover", "--node=n1", "--keep-unverified"]
    loss_option = deployment.run_command(*command, expected_status=2).split("pass ")[-1].split()[0]
    report = deployment.run_command(*command, loss_option)
    for node in "n1", "n2":
        deployment.start_node(node)
    deployment.append_records(["third"])
    history_options = list_tls_options("n3")
    assert "was removed" in deployment.run_command("history", *history_options, expected_status=1)
    assert "removed_nodes=n3" in report
