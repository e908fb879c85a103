"""The nodes' CPU time for logs that each have an active engine, but no commits."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from threading import Barrier, Event
from typing import Any

from cpu_quota import get_cpu_seconds
from deployment import NODES, TIMEOUT_SECONDS, Deployment
from measurements import Case, MeasurementOptions, Metrics, start_reference_cluster

LOG_COUNT = 100
SETTLING_SECONDS = 3
MEASURED_SECONDS = 5


class StatelessEngine:
    def __init__(self, position: Any) -> None:
        self.position = position

    def load_checkpoint(self) -> Any:
        return self.position

    def apply_commit(self, position: Any, records: list[bytes]) -> None:
        pass

    def save_checkpoint(self, position: Any) -> None:
        pass


def measure_node_cores(deployment: Deployment, seconds: int) -> float:
    pids = list(map(deployment.get_pid, NODES))
    time.sleep(SETTLING_SECONDS)
    initial_cpu_seconds = sum(map(get_cpu_seconds, pids))
    time.sleep(seconds)
    return (sum(map(get_cpu_seconds, pids)) - initial_cpu_seconds) / seconds


def run_engine(log: Any, engine_options: Any, all_started: Barrier, is_stopped: Event) -> None:
    import rwal

    with log.start_engine_host(StatelessEngine(rwal.Position()), engine_options) as host:
        host.take_over()
        all_started.wait(TIMEOUT_SECONDS)
        while not is_stopped.is_set():
            host.keep_active(1)


def measure_idle_engines(options: MeasurementOptions) -> Metrics:
    """A lease of 300 ms is too short to stand, so it needs messages of its own."""
    import rwal  # Loads RWAL_LIBRARY.

    log_count = options.scale_value(LOG_COUNT)
    seconds = options.get_seconds(MEASURED_SECONDS)
    cluster_options = [f"--logs={log_count}", "--set=node_budget=1GB"]
    with (start_reference_cluster(options, "256MiB", cluster_options) as deployment,
          rwal.Cluster.connect(rwal.ClientOptions(config_path=deployment.config_path)) as cluster,
          ExitStack() as stack):
        logs = [stack.enter_context(cluster.open_log(f"log-{index + 1}")) for index in range(log_count)]
        metrics = {"no_engine_cores": measure_node_cores(deployment, seconds)}
        for name, lease_timeout in ("default", 0.35), ("short", 0.3):
            engine_options = rwal.EngineOptions(name=name, instance="a", timeout=TIMEOUT_SECONDS,
                                                lease_timeout=lease_timeout)
            all_started, is_stopped = Barrier(log_count + 1), Event()
            with ThreadPoolExecutor(log_count) as executor:
                futures = [executor.submit(run_engine, log, engine_options, all_started, is_stopped)
                           for log in logs]
                try:
                    all_started.wait(TIMEOUT_SECONDS)
                    metrics[f"{name}_lease_cores"] = measure_node_cores(deployment, seconds)
                finally:
                    is_stopped.set()
            for future in futures:
                future.result()
    return dict(metrics)


CASES: dict[str, Case] = {"idle-engines": measure_idle_engines}
