"""`rwal log delete`."""

import json
import signal

from deployment import TIMEOUT_SECONDS, format_commit_line, wait_until
from etcd_control import run_etcdctl
from many_logs import append_to_log, create_logs, list_catalog_keys, list_logs, wait_for_logs


def delete_log(deployment, log, *options, expected_status=0):
    return deployment.run_command("log", "delete", log["log"], f"--log-id={log['log_id']}", *options,
                                  expected_status=expected_status)


def wait_until_without_writer(deployment, log_name):
    wait_until(lambda: not any(client["writers"] for client in json.loads(
        deployment.run_command("client", "list", "--json", f"--log={log_name}", "--timeout=60s"))))


def count_tombstones(deployment):
    head = run_etcdctl(deployment, "get", "--print-value-only", "/rwal/logs/default/catalog")
    return len(json.loads(head)["tombstones"])


def test_refused_deletion_leaves_log_writable(deployment):
    deployment.start_cluster("--logs=1")
    logs = list_logs(deployment)
    writer = deployment.start_command("append", "--log=log-1", "--timeout=60s")
    writer.stdin.write(format_commit_line("first"))
    assert "confirmed" in writer.stdout.readline()
    assert "writer_count=1" in delete_log(deployment, logs["log-1"], "--discard-commits", expected_status=1)
    writer.communicate(timeout=TIMEOUT_SECONDS)
    wait_until_without_writer(deployment, "log-1")
    assert "pass --discard-commits" in delete_log(deployment, logs["log-1"], expected_status=1)
    wrong_id = logs["log-1"] | {"log_id": logs["default"]["log_id"]}
    assert "log_mismatch" in delete_log(deployment, wrong_id, "--discard-commits", expected_status=1)
    assert "initial log" in delete_log(deployment, logs["default"], "--discard-commits", expected_status=2)
    append_to_log(deployment, "log-1", "second")
    assert deployment.read_records("--log=log-1") == ["first", "second"]


def test_name_that_is_created_again_is_a_new_log_also_for_a_node_that_was_down(deployment):
    deployment.start_cluster("--logs=1")
    append_to_log(deployment, "log-1", "old")
    old_log = wait_for_logs(deployment, lambda log: log["can_fail_over"])["log-1"]
    reader = deployment.start_command("read", "--log=log-1", "--follow")
    assert "old" in reader.stdout.readline()
    reader.send_signal(signal.SIGSTOP)
    deployment.kill_node("n3")
    wait_until_without_writer(deployment, "log-1")
    delete_log(deployment, old_log, "--discard-commits")
    assert list_catalog_keys(deployment) == ["/rwal/logs/default/catalog"]
    assert "log-1" not in list_logs(deployment)

    create_logs(deployment, "log-1")
    append_to_log(deployment, "log-1", "new-1", "new-2")
    assert count_tombstones(deployment) == 1
    deployment.start_node("n3")
    reader.send_signal(signal.SIGCONT)
    assert reader.communicate(timeout=TIMEOUT_SECONDS)[0] == "" and reader.returncode == 1
    wait_for_logs(deployment, lambda log: log["can_fail_over"])
    assert deployment.read_records("--log=log-1", "--node=n3") == ["new-1", "new-2"]
    wait_until(lambda: count_tombstones(deployment) == 0)
    deployment.kill_nodes()
    for node in "n1", "n3":
        output = deployment.run_executable("inspect", str(deployment.get_data_directory(node))).stdout
        assert output.count("\nlog=log-1 ") == 1 and old_log["log_id"] not in output


def test_deletion_requires_readable_archive_and_keeps_it(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--logs=2")
    logs = list_logs(deployment)
    for name in "log-1", "log-2":
        append_to_log(deployment, name, name)
        wait_until_without_writer(deployment, name)
    delete_log(deployment, logs["log-1"], "--timeout=60s")
    archive = f"--archive={file_url}"
    assert deployment.read_records(archive, "--log=log-1") == ["log-1"]
    create_logs(deployment, "log-1")
    assert "log-1" not in deployment.run_command("read", archive, "--log=log-1", expected_status=None)
    assert deployment.read_records(archive, "--log=log-1", f"--log-id={logs['log-1']['log_id']}") == ["log-1"]

    wait_until(lambda: json.loads(deployment.run_command("status", "--json", "--log=log-2",
                                                         "--timeout=30s"))["archived_lsn"] == 1)
    for path in (deployment.directory / "archive" / logs["log-2"]["log_id"]).rglob("*"):
        if path.is_file():
            path.write_bytes(bytes(path.stat().st_size))
    assert "not all in an archive" in delete_log(deployment, logs["log-2"], expected_status=1)
    append_to_log(deployment, "log-2", "still writable")


def test_interrupted_deletion_leaves_log_sealed_until_it_is_repeated(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--logs=1")
    log = list_logs(deployment)["log-1"]
    marker = deployment.directory / "archive/markers" / log["log_id"]
    moved_marker = marker.rename(deployment.directory / "marker")
    assert "the log is sealed" in delete_log(deployment, log, expected_status=1)
    moved_marker.rename(marker)
    deployment.kill_node(log["primary"])
    assert "has sealed" in deployment.run_command("append", "--log=log-1", "--timeout=60s", expected_status=1,
                                                  input_text=format_commit_line("late"))
    delete_log(deployment, log)
    assert list_catalog_keys(deployment) == ["/rwal/logs/default/catalog"]
