"""`rwal log stop`, `recover`, `restore` and `reinstate` for one log among many."""

import contextlib
import json
import re
import shutil
import signal
import time

import pytest
from deployment import NODES, TIMEOUT_SECONDS, Deployment, format_commit_line, wait_until
from etcd_control import run_etcdctl
from many_logs import append_to_log, create_logs, list_catalog_keys, list_logs, wait_for_logs
from test_log_deletion import count_tombstones, delete_log, wait_until_without_writer


def run_log_command(deployment, action, *arguments, expected_status=0):
    return deployment.run_command("log", action, "--timeout=60s", *arguments, expected_status=expected_status)


def get_log_status(deployment, log_name):
    return json.loads(deployment.run_command("status", "--json", f"--log={log_name}", "--timeout=30s"))


def wait_until_archived(deployment, log_name, lsn):
    wait_until(lambda: get_log_status(deployment, log_name)["archived_lsn"] >= lsn, interval_seconds=0.25)


def read_log(deployment, log_name, *options):
    return deployment.read_records(f"--log={log_name}", *options)


def list_stored_ids(deployment, node):
    """The node must be stopped."""
    output = deployment.run_executable("inspect", str(deployment.get_data_directory(node))).stdout
    return set(re.findall(r"\nlog=\S+ log_id=(\w+)", output))


def destroy_cluster(deployment, nodes=NODES):
    deployment.kill_nodes(nodes)
    for node in nodes:
        shutil.rmtree(deployment.get_data_directory(node))
    run_etcdctl(deployment, "del", "--prefix", "/rwal/")


def test_stop_outlasts_restart_and_leaves_other_logs_running(deployment):
    deployment.start_cluster("--logs=2", "--tls")
    append_to_log(deployment, "log-1", "first")
    log = wait_for_logs(deployment, lambda log: log["can_fail_over"])["log-1"]
    run_log_command(deployment, "stop", "log-1", f"--node={log['primary']}")
    append_to_log(deployment, "log-1", "second")
    listed = list_logs(deployment)["log-1"]
    assert listed["stopped_nodes"] == [log["primary"]] and listed["primary"] != log["primary"]
    assert "rwal log stop" in deployment.run_command("recover", "--log=log-1", "--node=n1", expected_status=1)
    assert "initial log" in run_log_command(deployment, "stop", "default", expected_status=2)
    assert "not_found" in run_log_command(deployment, "stop", "log-1", "--node=n9", expected_status=1)

    deployment.kill_node("n3")
    run_log_command(deployment, "stop", "log-1")
    deployment.kill_node("n2")
    for node in "n2", "n3":
        deployment.start_node(node)
    append_to_log(deployment, "log-2", "other")
    output = deployment.run_command("append", "--log=log-1", "--timeout=1s", expected_status=1,
                                    input_text=format_commit_line("refused"))
    assert '"confirmed"' not in output
    assert "(stopped)" in run_log_command(deployment, "list")
    assert "rwal log start" in deployment.run_command("cluster", "status", "--timeout=30s")
    assert "is stopped" in deployment.run_command("etcd", "rebuild")
    run_log_command(deployment, "start", "log-1")
    assert read_log(deployment, "log-1") == ["first", "second"]
    assert wait_for_logs(deployment, lambda log: log["can_fail_over"])["log-1"]["log_id"] == log["log_id"]


def test_log_that_lost_both_members_is_recovered_and_can_be_reinstated(deployment):
    deployment.start_cluster("--nodes=6", "--racks=3", "--logs=6")
    append_to_log(deployment, "log-1", "kept")
    logs = wait_for_logs(deployment, lambda log: log["can_fail_over"])
    old_log = logs["log-1"]
    members = [old_log["primary"], *old_log["standbys"]]
    (spare,) = set(old_log["replicas"]) - set(members)
    assert read_log(deployment, "log-1", f"--node={spare}", "--to=1") == ["kept"]
    wait_until(lambda: all(node["durable_lsn"] == 1 for node in get_log_status(deployment, "log-1")["nodes"]))
    run_log_command(deployment, "stop", "log-1", f"--node={spare}")
    append_to_log(deployment, "log-1", "lost")
    deployment.signal_nodes(signal.SIGSTOP, *members)
    stop = "log", "stop", "log-1", "--timeout=8s", f"--assume-stopped={members[0]}"
    assert f"node={members[1]} may still run" in deployment.run_command(*stop, expected_status=1)
    deployment.run_command(*stop, f"--assume-stopped={members[1]}")
    recover = "recover", "--log=log-1", f"--node={spare}", "--keep-unverified"
    assert "may still be running" in deployment.run_command(*recover, "--accept-loss-after=1",
                                                            expected_status=1)
    deployment.kill_nodes(members)
    assert "--accept-loss-after=1" in deployment.run_command(*recover, expected_status=2)
    assert "continues at lsn=2" in deployment.run_command(*recover, "--accept-loss-after=1")
    append_to_log(deployment, "log-1", "new")
    assert read_log(deployment, "log-1") == ["kept", "new"]
    old_position = "read", "--log=log-1", "--from=3", f"--log-id={old_log['log_id']}", "--timeout=60s"
    assert "log_mismatch" in deployment.run_command(*old_position, expected_status=1)

    for node in members:
        deployment.start_node(node)
    new_log = wait_for_logs(deployment, lambda log: log["can_fail_over"])["log-1"]
    assert new_log["superseded_log_ids"] == [old_log["log_id"]]
    run_log_command(deployment, "stop", "log-1")
    assert old_log["log_id"] in deployment.run_command("reinstate", "--log=log-1", expected_status=2)
    deployment.run_command("reinstate", "--log=log-1", f"--log-id={old_log['log_id']}")
    assert read_log(deployment, "log-1") == ["kept", "lost"]
    assert "--discard-commits" in delete_log(deployment, new_log, expected_status=2)
    delete_log(deployment, new_log, "--discard-commits")
    wait_until(lambda: count_tombstones(deployment) == 0)
    assert not any("superseded" in key for key in list_catalog_keys(deployment))
    append_to_log(deployment, "log-1", "later")
    deployment.kill_node(spare)
    stored_ids = list_stored_ids(deployment, spare)
    assert old_log["log_id"] in stored_ids and new_log["log_id"] not in stored_ids


@pytest.mark.parametrize("is_trimmed", [False, True])
def test_recovery_ends_log_before_damage(deployment, is_trimmed):
    deployment.start_cluster("--logs=1", "--set=node_budget=256MiB")
    records = [f"{index:04}" + "x" * 900_000 for index in range(1, 121 if is_trimmed else 7)]
    log = list_logs(deployment)["log-1"]
    checkpoint = "checkpoint", "--log=log-1", "--consumer=engine", f"--log-id={log['log_id']}"
    append_to_log(deployment, "log-1", *records[:-4])
    deployment.run_command(*checkpoint, "--timeout=60s", f"--lsn={len(records) - 4}")
    wait_until(lambda: not is_trimmed or get_log_status(deployment, "log-1")["first_lsn"] > 1)
    for record in records[-4:]:
        append_to_log(deployment, "log-1", record)
    node = list_logs(deployment)["log-1"]["primary"]
    run_log_command(deployment, "stop", "log-1")
    deployment.kill_node(node)
    location = json.loads(deployment.run_executable(
        "inspect", str(deployment.get_data_directory(node)), "--log=log-1", f"--locate={len(records) - 1}",
        "--json").stdout)
    with open(location["path"], "r+b") as file:
        file.seek(location["offset"] + 200)
        file.write(b"damage")
    deployment.start_node(node)
    recover = "recover", "--log=log-1", f"--node={node}", "--keep-unverified"
    wait_until(lambda: "kept" in deployment.run_command(*recover, expected_status=None))
    plan = deployment.run_command(*recover, expected_status=2)
    last_lsn = int(re.search(r"--accept-loss-after=(\d+)", plan)[1])
    assert "damaged" in plan and len(records) - 4 <= last_lsn < len(records) - 1
    deployment.run_command(*recover, f"--accept-loss-after={last_lsn}")
    append_to_log(deployment, "log-1", "new")
    wait_for_logs(deployment, lambda log: log["can_fail_over"])
    for reader_node in NODES:
        commits = read_log(deployment, "log-1", f"--node={reader_node}", f"--to={last_lsn + 1}")
        assert commits == (records[:last_lsn] + ["new"])[-len(commits):]
    assert "engine" in deployment.run_command("consumer", "list", "--log=log-1", "--timeout=60s")


def test_stop_of_one_replica_ends_when_that_replica_moves(deployment):
    deployment.start_cluster("--nodes=6", "--racks=3", "--logs=1")
    old_replicas = wait_for_logs(deployment, lambda log: log["can_fail_over"])["log-1"]["replicas"]
    run_log_command(deployment, "stop", "log-1", f"--node={old_replicas[2]}")
    deployment.run_command("node", "drain", f"--node={old_replicas[2]}", "--wait")
    deployment.run_command("node", "resume", f"--node={old_replicas[2]}")
    (target,) = set(list_logs(deployment)["log-1"]["replicas"]) - set(old_replicas)
    deployment.run_command("node", "drain", f"--node={target}", "--wait")
    assert list_logs(deployment)["log-1"]["replicas"] == old_replicas


def test_log_without_primary_is_deleted_after_stop(deployment):
    deployment.start_cluster("--logs=1")
    log = wait_for_logs(deployment, lambda log: log["can_fail_over"])["log-1"]
    for node in "n1", "n2":
        run_log_command(deployment, "stop", "log-1", f"--node={node}")
    assert "rwal log stop" in delete_log(deployment, log, "--discard-commits", "--timeout=2s",
                                         expected_status=1)
    run_log_command(deployment, "stop", "log-1")
    assert "--discard-commits" in delete_log(deployment, log, expected_status=2)
    delete_log(deployment, log, "--discard-commits")
    wait_until(lambda: count_tombstones(deployment) == 0)
    assert list_catalog_keys(deployment) == ["/rwal/logs/default/catalog"]


def test_one_log_is_restored_to_an_earlier_commit_and_keeps_its_evidence(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--set=min_archive_retention=0s", "--logs=2")
    append_to_log(deployment, "log-1", "first")
    # Its commit after the restore fails only at this timeout.
    old_writer = deployment.start_command("append", "--log=log-1", "--timeout=10s")
    for record in "second", "mistake":
        old_writer.stdin.write(format_commit_line(record))
        assert "confirmed" in old_writer.stdout.readline()
    wait_until_archived(deployment, "log-1", 3)
    token = deployment.run_command("archive", "digest", "--log=log-1").strip()
    other_log = list_logs(deployment)["log-2"]
    writer = deployment.start_command("append", "--log=log-2", "--timeout=60s")
    old_reader = deployment.start_command("read", "--log=log-1", "--from=3", "--follow")
    assert "mistake" in old_reader.stdout.readline()
    restore = "restore", "--log=log-1", "--to-lsn=2"
    assert "rwal log stop" in deployment.run_command(*restore, expected_status=1)
    assert "not restored: lsn=3" in deployment.run_command(*restore, "--dry-run")
    run_log_command(deployment, "stop", "log-1")
    assert "continues at lsn=3" in deployment.run_command(*restore, f"--digest={token}")
    run_log_command(deployment, "start", "log-1")
    assert "log_mismatch" in old_writer.communicate(format_commit_line("stale"), timeout=TIMEOUT_SECONDS)[0]
    assert old_reader.communicate(timeout=TIMEOUT_SECONDS)[0] == "" and old_reader.returncode == 1
    assert "confirmed" in writer.communicate(format_commit_line("other"), timeout=TIMEOUT_SECONDS)[0]
    assert list_logs(deployment)["log-2"]["epoch"] == other_log["epoch"]

    append_to_log(deployment, "log-1", "third")
    assert read_log(deployment, "log-1", "--from=1") == ["first", "second", "third"]
    wait_until_archived(deployment, "log-1", 3)
    archive = f"--archive={file_url}"
    new_token = deployment.run_command("archive", "digest", "--log=log-1").strip()
    assert read_log(deployment, "log-1", archive, f"--digest={token}") == ["first", "second", "mistake"]
    assert read_log(deployment, "log-1", archive, f"--digest={new_token}") == ["first", "second", "third"]
    deployment.run_executable("verify", file_url, "--log=log-1", f"--digest={new_token}")
    deployment.run_executable("verify", file_url, "--log=log-2", f"--digest={new_token}", expected_status=2)
    assert deployment.run_executable("inspect", file_url, "--log=log-1").stdout.count("\n") == 2

    wait_until_archived(deployment, "log-2", 1)
    commit_time = json.loads(deployment.run_command("read", "--log=log-2", "--show-time"))["time"]
    append_to_log(deployment, "log-2", "later")
    wait_until_archived(deployment, "log-2", 2)
    later_time = json.loads(deployment.run_command("read", "--log=log-2", "--from=2", "--show-time"))["time"]
    assert commit_time < later_time
    deployment.run_command("checkpoint", "--log=log-2", "--consumer=engine", "--lsn=2",
                           f"--log-id={other_log['log_id']}")
    deployment.run_command("archive", "expire", "--log=log-2", f"--before-time={later_time}")
    assert read_log(deployment, "log-2", archive) == ["later"]
    assert read_log(deployment, "log-1", archive) == ["first", "second", "third"]


def test_one_command_restores_every_log_of_a_lost_cluster(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--logs=4")
    names = ["default", "log-1", "log-2", "log-3", "log-4"]
    for name in names:
        append_to_log(deployment, name, name)
    run_log_command(deployment, "set", "log-1", "--budget=300MiB")
    for name in names:
        wait_until_archived(deployment, name, 1)
    # A deleted log that has a predecessor, and a name that is created again.
    run_log_command(deployment, "stop", "log-3")
    deployment.run_command("restore", "--log=log-3")
    wait_until_without_writer(deployment, "log-4")
    logs = list_logs(deployment)
    assert "superseded" in delete_log(deployment, logs["log-3"], "--timeout=60s", expected_status=2)
    delete_log(deployment, logs["log-3"], "--timeout=60s", "--discard-commits")
    delete_log(deployment, logs["log-4"], "--timeout=60s")
    for _ in range(2):
        create_logs(deployment, "temporary")
        delete_log(deployment, list_logs(deployment)["temporary"], "--timeout=60s")
    create_logs(deployment, "log-4")
    append_to_log(deployment, "log-4", "again")
    wait_until_archived(deployment, "log-4", 1)
    destroy_cluster(deployment)
    marker = deployment.directory / "archive/markers" / logs["log-2"]["log_id"]
    moved_marker = marker.rename(deployment.directory / "marker")

    restore = "restore", "--all", "--node=n1"
    process = deployment.start_command(*restore)
    assert any("waiting for the nodes" in line for line in process.stdout)
    for node in NODES:
        deployment.start_node(node)
    output = process.communicate(timeout=TIMEOUT_SECONDS)[0]
    assert "restored_count=2 present_count=0 skipped_count=2 failed_count=1" in output
    assert process.returncode == 1
    moved_marker.rename(marker)
    output = deployment.run_command(*restore)
    assert "restored_count=1 present_count=2 skipped_count=2 failed_count=0" in output
    restored_logs = wait_for_logs(deployment, lambda log: log["can_fail_over"])
    assert sorted(restored_logs) == ["log-1", "log-2", "log-4"]
    assert restored_logs["log-1"]["log_budget"] == 300 * 2**20
    for name, record in {"default": "default", "log-1": "log-1", "log-2": "log-2", "log-4": "again"}.items():
        append_to_log(deployment, name, "new")
        assert read_log(deployment, name, "--from=1") == [record, "new"]


@pytest.fixture
def site(deployment):
    """A second cluster, on the ports after those of three nodes."""
    (deployment.directory / "site").mkdir()
    with contextlib.ExitStack() as exit_stack:
        yield Deployment(deployment.directory / "site", exit_stack, deployment.base_port + 6)


def test_log_of_another_cluster_in_the_archive_does_not_pass_for_one_of_the_same_name(
    deployment, file_url, site
):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--logs=1")
    site.start_cluster(f"--set=archive_url={file_url}", "--set=log_name=other", "--logs=1")
    for cluster in deployment, site:
        append_to_log(cluster, "log-1", "first")
    for cluster in deployment, site:
        wait_until_archived(cluster, "log-1", 1)
    assert "present_count=1 skipped_count=0 failed_count=0" in deployment.run_command("restore", "--all")
    wait_until_without_writer(deployment, "log-1")
    delete_log(deployment, list_logs(deployment)["log-1"])
    assert "it was deleted" in deployment.run_command("restore", "--all")
    run_log_command(site, "stop", "log-1")
    for command in ["restore"], ["read", f"--archive={file_url}"]:
        assert "several logs" in deployment.run_command(*command, "--log=log-1", expected_status=2)


def test_restore_at_another_site_requires_stopped_log_and_ends_it(deployment, file_url, site):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--logs=2")
    append_to_log(deployment, "log-1", "first")
    wait_until_archived(deployment, "log-1", 1)
    site.start_cluster(f"--set=archive_url={file_url}", "--set=log_name=site")
    assert "is running" in site.run_command("restore", "--log=log-1", expected_status=1)
    assert "another cluster" in site.run_command("restore", "--all")
    run_log_command(deployment, "stop", "log-1")
    site.run_command("restore", "--log=log-1")
    append_to_log(site, "log-1", "second")
    assert read_log(site, "log-1", "--from=1") == ["first", "second"]
    assert "is running" in deployment.run_command("reinstate", "--log=log-1", expected_status=1)
    deployment.run_command("log", "start", "log-1", "--timeout=2s", expected_status=1)
    run_etcdctl(deployment, "del", "/rwal/logs/default/records/log-1")
    assert "superseded" in deployment.run_command("etcd", "rebuild", "--log=log-1", expected_status=1)
    append_to_log(deployment, "log-2", "other")

    for cluster in site, deployment:
        run_log_command(cluster, "stop", "log-1")
    assert "etcd rebuild" in deployment.run_command("reinstate", "--log=log-1")
    rebuild = "etcd", "rebuild", "--log=log-1"
    wait_until(lambda: "records of 1 " in deployment.run_command(*rebuild, expected_status=None))
    assert read_log(deployment, "log-1") == ["first"]


def test_copies_of_all_logs_leave_their_source_running(deployment, file_url, site):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--logs=2")
    for name in "log-1", "log-2":
        append_to_log(deployment, name, name)
    for name in "log-1", "log-2":
        wait_until_archived(deployment, name, 1)
    (site.directory / "archive").mkdir()
    site.start_cluster(f"--set=archive_url=file://{site.directory}/archive", "--set=log_name=site")
    source = f"--source={file_url}"
    site.run_command("restore", "--log=log-1", source)
    output = site.run_command("restore", "--all", source, "--source-cluster=default")
    assert "restored_count=1 present_count=1" in output
    assert not (deployment.directory / "archive/supersessions").exists()
    for name in "log-1", "log-2":
        append_to_log(deployment, name, "original")
        append_to_log(site, name, "copy")
        assert read_log(site, name, "--from=1") == [name, "copy"]


@pytest.mark.parametrize("log_name, key", [("default", "default"), ("log-1", "default/records/log-1")])
def test_rebuild_is_refused_while_supersession_mark_is_unreadable(deployment, file_url, log_name, key):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--logs=1")
    append_to_log(deployment, log_name, "first")
    wait_until_archived(deployment, log_name, 1)
    archive = deployment.directory / "archive"
    run_etcdctl(deployment, "del", f"/rwal/logs/{key}")
    rebuild = "etcd", "rebuild", f"--log={log_name}"
    (deployment.directory / "unmounted").mkdir()
    empty_store = f"--set=archive_url=file://{deployment.directory}/unmounted"
    assert "archive cannot be read" in deployment.run_command(*rebuild, empty_store, expected_status=1)
    mark = archive / "supersessions" / get_log_status(deployment, log_name)["log_id"] / "0000000000"
    mark.parent.mkdir(parents=True)
    mark.write_bytes(b"\xff")
    assert "archive cannot be read" in deployment.run_command(*rebuild, expected_status=1)
    assert not run_etcdctl(deployment, "get", f"/rwal/logs/{key}")
    assert "rebuilt the record" in deployment.run_command(*rebuild, "--set=allow_start_without_archive=true")
    assert run_etcdctl(deployment, "get", f"/rwal/logs/{key}")


def test_idle_log_uploads_a_lost_object_again(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--logs=1")
    append_to_log(deployment, "log-1", "first")
    wait_until_archived(deployment, "log-1", 1)
    directory = deployment.directory / "archive" / list_logs(deployment)["log-1"]["log_id"]
    # The check that follows an upload has ended by then. No request wakes the log afterwards.
    time.sleep(7)
    for name in "data", "index":
        shutil.rmtree(directory / name)
    archive = "read", f"--archive={file_url}", "--log=log-1"
    wait_until(lambda: "first" in deployment.run_command(*archive, expected_status=None), 0.25)
