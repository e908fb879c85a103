"""Operator commands keep a log's history and metadata, or refuse before they change anything."""

import shutil
import signal

import archive_forgery as forgery
from certificates import run_openssl
from deployment import NODES, format_commit_line, wait_until
from etcd_control import delete_record, get_revision, read_record, write_record
from test_one_history import list_other_site, list_restored_site, start_nodes
from test_recover import flip_bit, kill_synchronized_nodes, make_records, recover_and_restart


def rebuild_record_and_read(deployment):
    start_nodes(deployment)
    wait_until(lambda: deployment.run_command("etcd", "rebuild", expected_status=None))
    deployment.append_records(["new"])
    return deployment.read_records()


def test_recovery_requires_a_choice_for_commits_that_only_etcd_could_verify(deployment):
    deployment.start_cluster("--set=failure_timeout=5s")
    writer = deployment.start_command("append", "--timeout=60s")
    writer.stdin.write(format_commit_line("last"))
    assert "confirmed" in writer.stdout.readline()
    primary = deployment.get_status()["primary"]
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    deployment.kill_nodes()
    recover = "recover", f"--node={primary}"
    revision = get_revision(deployment)
    for lsn in 0, 1:
        assert "unverified: lsn=1 to lsn=1" in deployment.run_command(
            *recover, f"--accept-loss-after={lsn}", expected_status=2)
    assert "loss-after=0" in deployment.run_command(*recover, "--discard-unverified", expected_status=2)
    assert get_revision(deployment) == revision
    assert "at lsn=2" in deployment.run_command(*recover, "--keep-unverified", "--accept-loss-after=1")


def test_no_command_unlinks_archived_history_unless_it_is_abandoned(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    kill_synchronized_nodes(deployment)
    recover = "recover", "--node=n1", "--keep-unverified"
    assert "--abandon-archive" in deployment.run_command(
        *recover, "--accept-loss-after=1", "--set=archive_url=", expected_status=2)
    assert "kept: lsn=1" in deployment.run_command(
        *recover, "--set=archive_url=", "--abandon-archive", expected_status=2)
    deployment.run_command(*recover, "--accept-loss-after=1")
    for node in NODES[1:]:
        shutil.rmtree(deployment.get_data_directory(node))
    start_nodes(deployment)
    deployment.append_records(["second"])

    new_store = deployment.directory / "new-store"
    new_store.mkdir()
    initialize = "archive", "init", f"--set=archive_url=file://{new_store}"
    assert "copy that store" in deployment.run_command(*initialize, expected_status=1)
    assert list(new_store.iterdir()) == []
    deployment.run_command(*initialize, "--abandon-archive")


def test_abandoned_archive_does_not_hold_the_recovered_log(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    kill_synchronized_nodes(deployment)
    deployment.run_command("recover", "--node=n1", "--keep-unverified", "--accept-loss-after=1",
                           "--set=archive_url=", "--abandon-archive")
    for node in NODES[1:]:
        shutil.rmtree(deployment.get_data_directory(node))
    start_nodes(deployment, "--set=archive_url=")
    deployment.append_records(["second"])
    assert deployment.wait_for_status(lambda status: status["writable"])["archive_overridden"]


def test_recovery_repeats_an_attempt_of_an_earlier_release(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    kill_synchronized_nodes(deployment)
    record = read_record(deployment)
    data_directory, saved_directory = deployment.get_data_directory("n1"), deployment.directory / "saved"
    shutil.copytree(data_directory, saved_directory)
    recover = "recover", "--node=n1", "--keep-unverified", "--accept-loss-after=1"
    deployment.run_command(*recover)

    # Leaves what release 0.3 does if it fails after its marker, which has only the fields 1 to 3.
    new_record = read_record(deployment)
    archive_directory = deployment.directory / "archive"
    shutil.rmtree(archive_directory / new_record["log_id"])
    forgery.edit_envelope(
        archive_directory / "markers" / new_record["log_id"],
        lambda value: forgery.encode_message(
            {number: forgery.parse_message(value)[number] for number in (1, 2, 3)}))
    write_record(deployment, record | {"supersessions": new_record["supersessions"]})
    shutil.rmtree(data_directory)
    saved_directory.rename(data_directory)
    assert "continues at lsn=2" in deployment.run_command(*recover)


def test_recovery_trims_no_commit_whose_object_is_damaged(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    paths = list(deployment.directory.glob("archive/*/data/**/*.lsn-*"))
    deployment.append_and_archive(*make_records(80))
    deployment.append_records(["last"])
    kill_synchronized_nodes(deployment)
    flip_bit(deployment.get_data_directory("n1") / "segment-0001", 500_000)
    for path in paths:
        flip_bit(path, 30)
    assert "only intact copy" in deployment.run_command("recover", "--node=n1", expected_status=1)
    for path in paths:
        flip_bit(path, 30)
        flip_bit(path, -10)
    assert "trimmed: lsn=1" in recover_and_restart(deployment, 82)
    assert deployment.read_records("--from=1", "--to=1") == ["first"]


def test_record_is_rebuilt_after_a_mistaken_init(deployment):
    deployment.start_cluster()
    deployment.append_records(["first"])
    deployment.kill_nodes()
    delete_record(deployment)
    deployment.run_command("init")
    assert rebuild_record_and_read(deployment) == ["first", "new"]


def test_restore_under_the_same_log_name_can_be_undone(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("archived")
    log_id = deployment.get_status()["log_id"]
    deployment.append_records(["live"])
    deployment.kill_nodes()
    delete_record(deployment)
    deployment.run_command("restore", "--node=n1", *list_other_site(deployment))
    assert f"--log-id {log_id}" in deployment.run_command("reinstate", expected_status=2)
    assert "etcd rebuild" in deployment.run_command("reinstate", f"--log-id={log_id}")
    assert "superseded" in deployment.run_command(
        "serve", "--node=n1", *list_other_site(deployment), expected_status=1)
    assert rebuild_record_and_read(deployment) == ["archived", "live", "new"]


def test_restore_adds_missing_index_keys_and_an_old_token_drops_no_later_log(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first", "mistake")
    log_id = deployment.get_status()["log_id"]
    token = deployment.run_command("archive", "digest").strip()
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    index_directory = deployment.directory / "archive" / log_id / "index"
    shutil.rmtree(index_directory)
    assert "may still be running" in deployment.run_command(
        "restore", "--node=n1", *list_restored_site(deployment), expected_status=1)
    assert not index_directory.exists()
    deployment.kill_nodes()
    for node in NODES:
        shutil.rmtree(deployment.get_data_directory(node))
    delete_record(deployment)
    assert "ends at lsn=2" in deployment.run_command("restore", "--node=n1", "--to-lsn=1")
    start_nodes(deployment)
    deployment.append_and_archive("second")
    assert deployment.read_records() == ["first", "second"]
    deployment.kill_nodes()
    restore = "restore", "--node=n1", f"--digest={token}", *list_restored_site(deployment)
    assert f"--log-id {log_id}" in deployment.run_command(*restore, expected_status=2)
    deployment.run_command(*restore, f"--log-id={log_id}")


def test_commits_before_a_lost_last_object_can_be_read_and_restored(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    token = deployment.run_command("archive", "digest").strip()
    deployment.append_and_archive("second")
    deployment.kill_nodes()
    max(deployment.directory.glob("archive/*/data/**/*.lsn-*")).unlink()
    for option in "--to=1", f"--digest={token}":
        assert "first" in deployment.run_executable("read", f"--archive={file_url}", option).stdout
    restore = "restore", "--node=n1", *list_restored_site(deployment)
    assert "loss" in deployment.run_command(*restore, expected_status=1)
    assert "continues at lsn=2" in deployment.run_command(*restore, "--to-lsn=1")


def test_commands_do_not_trust_the_status_of_a_revoked_node(deployment):
    deployment.start_cluster("--tls")
    deployment.wait_until_synchronized()
    path = deployment.directory / "denied.txt"
    path.write_text(run_openssl(deployment, *(f"x509 -noout -serial -in {node}.crt" for node in NODES)))
    deployment.run_command("etcd", "rebuild")
    assert "revoked" in deployment.run_command("etcd", "rebuild", f"--set=deny_list_file={path}",
                                               expected_status=1)


def test_inspect_prints_the_format_of_the_log(deployment):
    deployment.start_cluster()
    deployment.append_records(["payout"])
    primary = deployment.wait_until_synchronized()["primary"]
    format_version = deployment.get_status()["format_version"]
    deployment.kill_nodes()
    output = deployment.run_executable("inspect", deployment.get_data_directory(primary)).stdout
    assert f"log_format={format_version}" in output
