"""The phases of the simultaneous epoch changes after a node fails, from the log lines of the other nodes."""

import json
import os
import re
import signal
import sys
import time
from collections import Counter
from datetime import datetime
from functools import partial
from operator import itemgetter

from cases.many_logs import HOT_LOG_RATE, ZIPF_RATE
from deployment import Deployment
from many_logs import create_logs, list_logs, wait_for_logs
from measurements import (REPORT_TIMEOUT_SECONDS, Case, MeasurementOptions, Metrics, create_deployment,
                          summarize_load)
from node_faults import REFERENCE_PROFILE
from timeline import get_latency_ms

NODE_COUNT = 12
RACK_COUNT = 3
SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP}
PHASES = ["detected", "reserved", "synchronized", "activated"]
ACTIVATION_PATTERN = re.compile(
    r"^(\S+) \S+ info: log_name=(\S+): activated epoch=\d+ after reservation=(\S+)ms synchronization=(\S+)ms "
    r"activation=(\S+)ms: (.*)$", re.MULTILINE)


def read_epoch_changes(deployment: Deployment, start_time: float) -> list[tuple[str, str, list[float]]]:
    """Returns the log, the cause and the end of each of PHASES for each change, in ms since `start_time`."""
    changes = []
    for path in deployment.config_path.parent.glob("n*.log"):
        for end_text, log_name, *durations, cause in ACTIVATION_PATTERN.findall(path.read_text()):
            end_ms = 1000 * (datetime.fromisoformat(end_text).timestamp() - start_time)
            if end_ms > 0:
                changes.append((log_name, cause, [end_ms - sum(map(float, durations[index:]))
                                                  for index in range(len(PHASES))]))
    return sorted(changes, key=lambda change: change[2])


def list_quantiles(values: list[float]) -> list[float]:
    """The median, the 90th percentile and the maximum."""
    return [sorted(values)[int(fraction * (len(values) - 1))] for fraction in (0.5, 0.9, 1)]


def summarize_changes(deployment: Deployment, fault_time: float, log_names: set[str]) -> Metrics:
    """`log_names` have lost a member. All but the first change of each are `other_changes`."""
    changes = read_epoch_changes(deployment, fault_time)
    times = {log_name: end_times for log_name, _, end_times in reversed(changes) if log_name in log_names}
    causes = Counter(re.sub(r"\bn\d+ |=\d+|, with .*", "", cause) for _, cause, _ in changes)
    print(f"causes: {dict(causes)}", file=sys.stderr)
    metrics: Metrics = {"logs": len(times), "other_changes": len(changes) - len(times)}
    for index, phase in enumerate(PHASES if times else []):
        metrics[phase] = list_quantiles([end_times[index] for end_times in times.values()])
    return metrics


def measure_phases(options: MeasurementOptions, signal_number: int | None, log_count: int = 1000,
                   rate: int = ZIPF_RATE, hot_log_rate: int = HOT_LOG_RATE,
                   fails_rack: bool = False) -> Metrics:
    """Each phase has the milliseconds from the fault until half, 90% and all of the logs had finished it."""
    log_count = options.scale_value(log_count)
    seconds = options.get_seconds(8)
    with create_deployment(options.base_port) as deployment:
        deployment.start_cluster(*options.list_cluster_options(
            "--tls", f"--nodes={NODE_COUNT}", f"--racks={RACK_COUNT}", "--etcd-members=3", *REFERENCE_PROFILE,
            "--set=log_budget=4GB", "--set=node_budget=4GB"))
        start_time = time.monotonic()
        create_logs(deployment, *(f"log-{number}" for number in range(1, log_count + 1)))
        metrics: Metrics = {"create_s": time.monotonic() - start_time}
        wait_for_logs(deployment, lambda log: log["can_fail_over"])
        bench = None
        if rate:
            bench = deployment.start_command(
                "bench", "--json", f"--logs={log_count}", f"--rate={options.get_rate(rate)}", "--clients=4",
                f"--hot-log-rate={options.scale_value(hot_log_rate)}", f"--duration={seconds}s")
            wait_for_logs(deployment, lambda log: log["commit_lsn"] or log["log"] != "log-1")
        fault_time = time.time()
        time.sleep(seconds / 4)
        failed_logs = set()
        if signal_number:
            logs = [log for name, log in list_logs(deployment).items() if name != "default"]
            first_index = int(max(logs, key=itemgetter("commit_lsn"))["primary"][1:]) - 1
            indexes = range(first_index % RACK_COUNT, NODE_COUNT, RACK_COUNT) if fails_rack else [first_index]
            nodes = {f"n{index + 1}" for index in indexes}
            failed_logs = {log["log"] for log in logs if nodes & {log["primary"], *log["standbys"]}}
            pids = list(map(deployment.get_pid, nodes))
            fault_time = time.time()
            for pid in pids:
                os.kill(pid, signal_number)
        if bench:
            report = json.loads(bench.communicate(timeout=REPORT_TIMEOUT_SECONDS)[0])
            metrics |= summarize_load(report) | {"max": get_latency_ms(report, "max")}
        else:
            time.sleep(2)
        metrics |= summarize_changes(deployment, fault_time, failed_logs)
        for pid in pids if signal_number == signal.SIGSTOP else []:
            os.kill(pid, signal.SIGKILL)
        return metrics


measure_idle_phases = partial(measure_phases, signal_number=signal.SIGKILL, rate=0)

CASES: dict[str, Case] = {
    "failover-phases": {name: partial(measure_phases, signal_number=number)
                        for name, number in SIGNALS.items()},
    "failover-phases-light": {name: partial(measure_phases, signal_number=number, rate=35_000,
                                            hot_log_rate=25_000)
                              for name, number in SIGNALS.items()},
    "failover-batches": {"8": partial(measure_idle_phases, log_count=48), "168": measure_idle_phases,
                         "672": partial(measure_idle_phases, fails_rack=True)},
    "overload-changes": partial(measure_phases, signal_number=None, rate=1_000_000),
}
