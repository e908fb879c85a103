"""`rwal recover` and `rwal restore`, killed after each of their requests to etcd.

Such a request follows each write to etcd, to the archive or to a store before the commit point.
"""

import contextlib
import http.client
import http.server
import itertools
import json
import shutil
import signal
import threading

import pytest
from deployment import ETCD_PORT_OFFSET, NODES, TIMEOUT_SECONDS
from etcd_control import run_etcdctl
from many_logs import append_to_log, list_logs
from test_log_recovery import list_stored_ids, read_log, run_log_command, wait_until_archived

COMMANDS = pytest.mark.parametrize(
    "command", [("recover", "--keep-unverified", "--accept-loss-after=1"), ("restore",)],
    ids=lambda command: command[0])


@contextlib.contextmanager
def start_etcd_proxy(deployment, handle_response):
    """Yields its URL. Calls `handle_response` after etcd has executed a request, and before it answers."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            port = deployment.base_port + ETCD_PORT_OFFSET
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
                connection.request("POST", self.path, body)
                response = connection.getresponse()
                content = response.read()
            handle_response()
            with contextlib.suppress(OSError):
                self.send_response(response.status)
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, kwargs={"poll_interval": 0.01}, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def run_until_request(deployment, arguments, request_count):
    """Kills the command once etcd has executed `request_count` requests. Returns false if it ends before."""
    responses = []

    def handle_response():
        responses.append(None)
        if len(responses) >= request_count:
            process.kill()

    with start_etcd_proxy(deployment, handle_response) as url:
        process = deployment.start_command(*arguments, f"--set=etcd.endpoints={url}")
        process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode in (0, -signal.SIGKILL)
    return process.returncode != 0


@COMMANDS
def test_killed_command_leaves_one_catalog_log_and_can_be_repeated(deployment, file_url, command):
    log_count = 36
    deployment.start_cluster(f"--set=archive_url={file_url}", f"--logs={log_count}")
    names = [f"log-{number}" for number in range(1, log_count + 1)]
    for name in names:
        append_to_log(deployment, name, name)
    old_logs = list_logs(deployment)
    outcomes = set()
    for request_count, name in enumerate(names, start=1):
        wait_until_archived(deployment, name, 1)
        run_log_command(deployment, "stop", name)
        arguments = *command, f"--log={name}", "--node=n1"
        if not run_until_request(deployment, arguments, request_count):
            break
        key = f"/rwal/logs/default/entries/{name}"
        entry = json.loads(run_etcdctl(deployment, "get", "--print-value-only", key))
        is_committed = entry["log_id"] != old_logs[name]["log_id"]
        outcomes.add(is_committed)
        deployment.run_command(*arguments, expected_status=1 if is_committed else 0)
        append_to_log(deployment, name, "new")
        assert read_log(deployment, name, "--from=1") == [name, "new"]
    else:
        pytest.fail(f"the command makes more than {log_count} requests")
    assert outcomes == {False, True}
    for name in names[:request_count - 1]:
        wait_until_archived(deployment, name, 2)
        assert read_log(deployment, name, f"--archive={file_url}") == [name, "new"]
    logs = list_logs(deployment)
    deployment.kill_node("n1")
    assert list_stored_ids(deployment, "n1") == {
        log_id for name in names for log_id in [logs[name]["log_id"], *logs[name]["superseded_log_ids"]]}


@COMMANDS
def test_killed_command_for_initial_log_can_be_repeated(deployment, file_url, command):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    deployment.wait_until_synchronized()
    deployment.kill_nodes()
    key = "/rwal/logs/default"
    record = run_etcdctl(deployment, "get", "--print-value-only", key).strip()
    archive, directory = deployment.directory / "archive", deployment.get_data_directory("n1")
    saved_archive = archive.rename(deployment.directory / "saved-archive")
    saved_directory = directory.rename(deployment.directory / "saved-n1")
    arguments = *command, "--node=n1"
    for request_count in itertools.count(1):
        for path in archive, *map(deployment.get_data_directory, NODES):
            shutil.rmtree(path, ignore_errors=True)
        shutil.copytree(saved_archive, archive)
        if command[0] == "recover":
            shutil.copytree(saved_directory, directory)
            run_etcdctl(deployment, "put", key, record)
        else:
            run_etcdctl(deployment, "del", key)
        if not run_until_request(deployment, arguments, request_count):
            break
        deployment.run_command(*arguments)
        for node in "n1", "n2":
            deployment.start_node(node)
        deployment.append_records(["new"])
        assert deployment.read_records("--from=1") == ["first", "new"]
        deployment.kill_nodes(["n1", "n2"])
