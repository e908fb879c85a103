"""A confirmed or readable commit is on the disks of both members."""

import ctypes
import errno
import json
import mmap
import os
import select
import shutil
import struct
import subprocess
import tempfile
from contextlib import ExitStack

import pytest

from deployment import NODES, TIMEOUT_SECONDS, format_commit_line, get_node_status, wait_until
from node_faults import cut_power, pause_process, stall_disk

ROLE_PAIRS = [("primary", "standby"), ("standby", "primary")]

LIBC = ctypes.CDLL(None, use_errno=True)
SYS_IO_URING_SETUP = 425
IORING_OFF_SQES = 0x10000000
# The fields fd and rw_flags of struct io_uring_sqe.
SUBMISSION_ENTRY = struct.Struct("4xi20xI")


@pytest.mark.parametrize("held_role, flushing_role", ROLE_PAIRS)
def test_nothing_is_confirmed_or_readable_while_a_flush_is_held(deployment, held_role, flushing_role):
    deployment.start_cluster("--set=failure_timeout=2s")
    writer = deployment.start_command("append", "--timeout=80s")
    writer.stdin.write(format_commit_line("first"))
    assert json.loads(writer.stdout.readline()) == {"outcome": "confirmed", "lsn": 1}
    roles = deployment.wait_until_synchronized()
    # Without etcd, the spare cannot replace the stalled member.
    with pause_process(deployment, "etcd1"), stall_disk(deployment, roles[held_role]):
        writer.stdin.write(format_commit_line("second"))
        deployment.wait_for_status(
            lambda status: get_node_status(status, roles[flushing_role])["durable_lsn"] == 2)
        readers = [deployment.start_command("read", f"--node={node}", "--from=2", "--to=2", "--timeout=1s")
                   for node in NODES]
        assert [reader.stdout.read() for reader in readers] == ["", "", ""]
        assert select.select([writer.stdout], [], [], 0)[0] == []
        assert deployment.get_status()["commit_lsn"] == 1
    assert json.loads(writer.stdout.readline()) == {"outcome": "confirmed", "lsn": 2}
    for node in NODES:
        assert deployment.read_records(f"--node={node}") == ["first", "second"]


@pytest.mark.parametrize("keeps_other_disks", [True, False])
@pytest.mark.parametrize("slow_role, fast_role", ROLE_PAIRS)
def test_confirmed_commits_survive_power_loss_on_all_nodes(
    deployment, run_checked_load, slow_role, fast_role, keeps_other_disks
):
    with run_checked_load("--set=failure_timeout=2s"), ExitStack() as power_losses:
        roles = deployment.wait_until_synchronized()
        with pause_process(deployment, "etcd1"):
            deployment.inject_fault(roles[slow_role], "--flush-delay=300ms")
            deployment.wait_for_commits(200)
            for role in slow_role, fast_role, "spare":
                power_losses.enter_context(cut_power(deployment, roles[role]))
        if not keeps_other_disks:
            for role in fast_role, "spare":
                shutil.rmtree(deployment.get_data_directory(roles[role]))


def start_traced_node(deployment, node, data_directory, *options):
    """Returns a function that lists the node's write calls on the files whose names have a given prefix."""
    trace_path = deployment.directory / "trace"
    deployment.start_node(node, f"--set=nodes.{node}.data_directory={data_directory}", *options, launcher=[
        "strace", "--daemonize", "--follow-forks", "--decode-fds=path", "--string-limit=0",
        "--successful-only", "--trace=/write", f"--output={trace_path}"])

    def list_writes(name_prefix):
        path_prefix = f"<{data_directory}/{name_prefix}"
        return [line for line in trace_path.read_text().split("\n")[:-1] if path_prefix in line]

    return list_writes


def test_each_write_to_the_data_directory_is_synchronous(deployment):
    """The disk model assumes this, so a modelled power loss cannot show it."""
    deployment.start_cluster("--nodes=2")
    deployment.kill_node("n2")
    shutil.rmtree(deployment.get_data_directory("n2"))
    list_writes = start_traced_node(deployment, "n2", deployment.get_data_directory("n2"))
    deployment.append_records(["payout"])
    wait_until(lambda: list_writes("segment-"))
    assert [line for line in list_writes("") if "RWF_DSYNC" not in line] == []


@pytest.fixture
def disk_directory():
    """A node uses O_DIRECT here, unlike in the deployment's directory on tmpfs."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        if subprocess.check_output(["stat", "--file-system", "--printf=%T", directory]) == b"tmpfs":
            pytest.skip(f"directory={directory} is on tmpfs")
        yield directory


def map_submission_entry(pid):
    """Maps the only entry of a node's io_uring. It keeps the last request, which strace cannot see."""
    # `find` fails, but continues, if the node closes another descriptor meanwhile.
    search = subprocess.run(["find", f"/proc/{pid}/fd", "-lname", "anon_inode:*io_uring*", "-printf", "%f"],
                            capture_output=True)
    process_descriptor = os.pidfd_open(pid)
    ring_descriptor = LIBC.pidfd_getfd(process_descriptor, int(search.stdout), 0)
    assert ring_descriptor >= 0, f"pidfd_getfd failed with errno={ctypes.get_errno()}"
    entry = mmap.mmap(ring_descriptor, SUBMISSION_ENTRY.size, prot=mmap.PROT_READ, offset=IORING_OFF_SQES)
    os.close(ring_descriptor)
    os.close(process_descriptor)
    return entry


def test_polled_flushes_are_used_under_load_and_are_synchronous(disk_directory, deployment):
    LIBC.syscall(SYS_IO_URING_SETUP, 1, None)
    if ctypes.get_errno() in (errno.EPERM, errno.ENOSYS):
        pytest.skip(f"the kernel refuses io_uring_setup with errno={ctypes.get_errno()}")
    deployment.start_cluster("--nodes=2", "--set=failure_timeout=10s")
    deployment.kill_node("n2")
    # Under strace, the time between two flushes can exceed the default poll_duration.
    list_writes = start_traced_node(deployment, "n2", disk_directory, "--set=poll_duration=10ms")
    deployment.wait_until_synchronized()
    pid = deployment.get_pid("n2")
    with map_submission_entry(pid) as entry:
        bench = deployment.start_command("bench", "--rate=2000", "--duration=1h", "--timeout=60s")
        wait_until(lambda: any(SUBMISSION_ENTRY.unpack(entry)))
        # An idle node does not change the entry while it is being read.
        bench.terminate()
        bench.wait(TIMEOUT_SECONDS)
        descriptor, flags = SUBMISSION_ENTRY.unpack(entry)
    assert os.readlink(f"/proc/{pid}/fd/{descriptor}").startswith(f"{disk_directory}/segment-")
    assert flags == os.RWF_DSYNC
    assert list_writes("")
    assert [line for line in list_writes("") if "RWF_DSYNC" not in line] == []
