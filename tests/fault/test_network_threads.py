"""Failures while the primary uses the network threads that it reserves for a high input rate."""

import time
from pathlib import Path

import pytest

from deployment import wait_until
from node_faults import kill_process, pause_process

SOCKET_THREAD_COUNT = 2
CLIENTS_PER_THREAD = 16


def count_threads_with_many_sockets(pid):
    """Each network thread has one epoll set. Without load, only that of the handler is this large."""
    return sum(path.read_text().count("tfd:") >= CLIENTS_PER_THREAD - 4
               for path in Path(f"/proc/{pid}/fdinfo").iterdir())


def is_spare_thread_active(pid):
    """The thread's scheduler statistics are constant while it owns no connection."""
    (path,) = (task / "schedstat" for task in Path(f"/proc/{pid}/task").iterdir()
               if (task / "comm").read_text() == "rwal-spare-0\n")
    initial_statistics = path.read_text()
    time.sleep(0.1)
    return path.read_text() != initial_statistics


def wait_until_primary_uses_threads(deployment):
    """Returns the node of each role."""
    roles = {}

    def uses_threads():
        roles.update(deployment.wait_until_synchronized())
        pid = deployment.get_pid(roles["primary"])
        return is_spare_thread_active(pid) and count_threads_with_many_sockets(pid) >= SOCKET_THREAD_COUNT

    wait_until(uses_threads)
    return roles


@pytest.mark.parametrize("role, inject_fault",
                         [("primary", kill_process), ("standby", kill_process), ("standby", pause_process)])
def test_failover_with_socket_and_spare_threads(deployment, run_checked_load, role, inject_fault):
    # With TLS, 720 kB within 20 ms put a node under load for 2 s, so the mean input rate can be low.
    with run_checked_load("--tls", f"--set=network_threads={1 + SOCKET_THREAD_COUNT}",
                          burst_writer_count=SOCKET_THREAD_COUNT * CLIENTS_PER_THREAD):
        node = wait_until_primary_uses_threads(deployment)[role]
        with inject_fault(deployment, node):
            deployment.wait_until_replaced(node)
            deployment.wait_for_commits(2000)
        wait_until_primary_uses_threads(deployment)
