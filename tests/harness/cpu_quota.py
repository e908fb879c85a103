"""Limits the CPU time of nodes as a cgroup's cpu.max does, with signals, which need no privilege."""

import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

PERIOD_SECONDS = 0.1
SAMPLE_INTERVAL_SECONDS = 0.001


def get_cpu_seconds(pid: int) -> float:
    # The identifier that clock_getcpuclockid returns on Linux.
    return time.clock_gettime(~pid << 3 | 2)


def measure_core_usage(pids: list[int], seconds: float) -> dict[int, float]:
    initial_seconds = {pid: get_cpu_seconds(pid) for pid in pids}
    time.sleep(seconds)
    return {pid: (get_cpu_seconds(pid) - initial_seconds[pid]) / seconds for pid in pids}


@contextmanager
def limit_cpu(pids: list[int], core_count: float) -> Iterator[set[int]]:
    """Gives each process `core_count` cores. Yields a set: the processes in it are paused."""
    def enforce_quota() -> None:
        limits = {pid: get_cpu_seconds(pid) for pid in pids}
        is_stopped = dict.fromkeys(pids, False)
        period_end = time.monotonic()
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            if starts_period := time.monotonic() >= period_end:
                period_end += PERIOD_SECONDS
            for pid in pids:
                used_seconds = get_cpu_seconds(pid)
                if starts_period:  # An overrun carries over, and unused time does not.
                    limits[pid] = min(limits[pid], used_seconds) + core_count * PERIOD_SECONDS
                should_stop = pid in paused_pids or used_seconds >= limits[pid]
                if should_stop != is_stopped[pid]:
                    os.kill(pid, signal.SIGSTOP if should_stop else signal.SIGCONT)
                    is_stopped[pid] = should_stop

    paused_pids: set[int] = set()
    stop_event = threading.Event()
    thread = threading.Thread(target=enforce_quota)
    thread.start()
    try:
        yield paused_pids
    finally:
        stop_event.set()
        thread.join()
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
