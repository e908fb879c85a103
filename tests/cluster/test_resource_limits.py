"""A node keeps serving at the limits of its threads, descriptors and consumers."""

import os
import re
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

import rwal
from deployment import TIMEOUT_SECONDS, wait_until

MIB = 1 << 20


def connect_client(deployment):
    return rwal.Client.connect(rwal.ClientOptions(config_path=deployment.config_path), TIMEOUT_SECONDS)


def commit_megabytes(writer, size_mib, commit_count):
    for _ in range(commit_count):
        outcome = writer.commit_records([bytes(size_mib * MIB)], timeout=TIMEOUT_SECONDS)
        assert isinstance(outcome, rwal.Confirmed)


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("setpriv"), reason="needs a separate user id")
def test_node_flushes_large_commit_and_reads_its_disk_at_the_thread_limit(deployment):
    user_id = 2_000_000 + os.getpid()  # RLIMIT_NPROC does not apply to root.
    launcher = ["setpriv", f"--reuid={user_id}"]
    probe = deployment.run_program(*launcher, "test", "-x", deployment.executable, expected_status=None)
    if probe.returncode != 0:
        pytest.skip("another user id cannot run the executable")
    deployment.start_cluster("--nodes=2", "--set=failure_timeout=30s", "--set=max_commit_bytes=4MiB")
    deployment.append_records(["first"])
    deployment.kill_node("n2")
    deployment.run_program("chown", "--recursive", str(user_id), deployment.directory, expected_status=None)
    process = deployment.start_node("n2", launcher=launcher)
    with connect_client(deployment) as client:
        writer = client.open_writer()
        commit_megabytes(writer, 1, 1)
        deployment.run_program(*launcher, "prlimit", f"--pid={process.pid}", "--nproc=1")
        commit_megabytes(writer, 4, 8)
    assert deployment.read_records("--node=n2", "--to=1") == ["first"]
    assert process.poll() is None


def test_connections_leave_a_node_the_descriptors_for_its_files(deployment):
    deployment.start_cluster()
    deployment.kill_node("n3")
    assert deployment.start_node("n3", launcher=["prlimit", "--nofile=200"]).wait(TIMEOUT_SECONDS) != 0
    assert "RLIMIT_NOFILE=200 is below" in deployment.read_node_logs()
    process = deployment.start_node("n3", launcher=["prlimit", "--nofile=420"])
    deployment.wait_until_synchronized()
    with ExitStack() as connections:
        for _ in range(450):
            connections.enter_context(deployment.connect_socket("n3"))
        wait_until(lambda: re.search("no message arrived|Too many open", deployment.read_node_logs()))
        assert len(list(Path(f"/proc/{process.pid}/fd").iterdir())) < 400
    assert "Too many open" not in deployment.read_node_logs()


def test_client_gets_a_long_list_of_lagging_consumers_whole(deployment):
    deployment.start_cluster("--nodes=2", "--set=failure_timeout=30s")
    names = [f"{index:03}".ljust(256, "c") for index in range(40)]
    with connect_client(deployment) as client:
        for name in names:
            client.advance_checkpoint(name, 0)
        commit_megabytes(client.open_writer(), 1, 135)
        wait_until(lambda: client.list_lagging_consumers() == names)
        for name in (names.pop(0), names.pop(30)):
            client.advance_checkpoint(name, 135)
        wait_until(lambda: client.list_lagging_consumers() == names)
