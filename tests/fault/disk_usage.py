"""Samples the size of each data directory during a test."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from deployment import NODES


def check_disk_usage(deployment, log_budget, stop_event):
    max_bytes = log_budget * 105 // 100 + 20 * 2**20  # The bound of docs/deployment.md.
    while not stop_event.wait(0.1):
        for node in NODES:
            with suppress(FileNotFoundError):
                total_bytes = sum(path.stat().st_size
                                  for path in deployment.get_data_directory(node).iterdir())
                assert total_bytes <= max_bytes, f"node={node} exceeds the documented disk usage"


@contextmanager
def observe_disk_usage(deployment):
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        result = executor.submit(check_disk_usage, deployment, deployment.get_status()["log_budget"],
                                 stop_event)
        try:
            yield
        finally:
            stop_event.set()
        result.result()
