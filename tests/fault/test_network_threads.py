"""Failures while the primary serves connections on socket loops and on background loops."""

import os
import re
import time
from pathlib import Path

import pytest

from cases.handshakes import read_thread_name
from deployment import wait_until
from node_faults import kill_process, pause_process

SOCKET_THREAD_COUNT = 2
BURST_WRITER_COUNT = 32
MIN_SOCKETS_PER_THREAD = BURST_WRITER_COUNT // SOCKET_THREAD_COUNT - 4


def count_loops_with_sockets(pid, min_socket_count=1):
    """Each event loop has one epoll set."""
    def is_socket(descriptor):
        return os.readlink(f"/proc/{pid}/fd/{descriptor}").startswith("socket:")

    return sum(sum(map(is_socket, re.findall(r"tfd: +(\d+)", path.read_text()))) >= min_socket_count
               for path in Path(f"/proc/{pid}/fdinfo").iterdir())


def list_active_loops(pid):
    """Returns loop indexes. The scheduler statistics of a loop's thread are constant without traffic."""
    def read_statistics():
        return {(int(match[1]), (task / "schedstat").read_text())
                for task in Path(f"/proc/{pid}/task").iterdir()
                if (match := re.match(r"rwal-loop-(\d+)", read_thread_name(task)))}

    initial_statistics = read_statistics()
    time.sleep(0.1)
    return [index for index, _ in read_statistics() - initial_statistics]


def wait_until_primary_uses_threads(deployment):
    """Returns the node of each role."""
    roles = {}

    def uses_threads():
        roles.update(deployment.wait_until_synchronized())
        pid = deployment.get_pid(roles["primary"])
        # Loop 0 is the handler's. The socket loops follow, and then the background loops.
        indexes = list_active_loops(pid)
        return (any(0 < index <= SOCKET_THREAD_COUNT for index in indexes)
                and any(index > SOCKET_THREAD_COUNT for index in indexes)
                and count_loops_with_sockets(pid, MIN_SOCKETS_PER_THREAD) >= SOCKET_THREAD_COUNT
                and count_loops_with_sockets(pid) >= SOCKET_THREAD_COUNT + 2)

    wait_until(uses_threads)
    return roles


@pytest.mark.parametrize("role, inject_fault",
                         [("primary", kill_process), ("standby", kill_process), ("standby", pause_process)])
def test_failover_with_socket_and_spare_threads(deployment, run_checked_load, role, inject_fault):
    with run_checked_load("--tls", f"--set=network_threads={1 + SOCKET_THREAD_COUNT}",
                          burst_writer_count=BURST_WRITER_COUNT):
        node = wait_until_primary_uses_threads(deployment)[role]
        with inject_fault(deployment, node):
            deployment.wait_until_replaced(node)
            deployment.wait_for_commits(2000)
        wait_until_primary_uses_threads(deployment)
