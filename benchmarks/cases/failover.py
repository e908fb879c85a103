"""Each fault of failover_faults.py with one log and with the platform load. See benchmarks/faults.md."""

import random
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from functools import partial

from cases.many_logs import HOT_LOG_RATE, ZIPF_RATE
from deployment import JsonObject, list_members
from epoch_changes import read_epoch_changes, summarize_changes
from failover_cluster import (MAX_NODE_COUNT, RACK_COUNT, FailoverCluster, Load, get_rack,
                              start_failover_cluster)
from failover_faults import FAULTS, FailoverTrial, Fault
from measurements import PEAK_RATE, Case, MeasurementOptions, Metric, Metrics, format_metrics, summarize_load
from steal_meter import StealMeter
from timeline import get_latency_ms, select_intervals

LOADS = {"one-log": Load(RACK_COUNT, 0, PEAK_RATE),
         "platform": Load(MAX_NODE_COUNT, 1000, ZIPF_RATE, HOT_LOG_RATE)}
# From the start of the load to the fault.
LEAD_SECONDS = 3
# Commits that have arrived this long before a fault can still be waiting.
IN_FLIGHT_SECONDS = 0.1
# A backlog has drained when no later commit takes longer than this.
DRAINED_LATENCY_MS = 25


def measure_latencies(report: JsonObject, trial: FailoverTrial) -> Metrics:
    start_time = trial.start_time - IN_FLIGHT_SECONDS
    intervals = [interval for interval in select_intervals(report, start_time, trial.end_time)
                 if interval["offered_per_second"]]
    baseline = select_intervals(report, start_time - 1, start_time - IN_FLIGHT_SECONDS)
    slow_times = [interval["elapsed_ms"] - 1000 * IN_FLIGHT_SECONDS for interval in intervals
                  if get_latency_ms(interval, "p99") > DRAINED_LATENCY_MS]
    return {"slowest": max(get_latency_ms(interval, "max") for interval in intervals),
            "drained": max(slow_times, default=0),
            "before": max((get_latency_ms(interval, "max") for interval in baseline
                           if interval["offered_per_second"]), default=0),
            **{outcome: count for outcome in ("refused", "unknown") if (count := report[f"{outcome}_count"])}}


def run_trial(cluster: FailoverCluster, fault: Fault, seed: int, fails_standby: bool) -> Metrics:
    setup_time = time.time()
    logs = cluster.restore_roles()
    warmup_ms = round(1000 * (LEAD_SECONDS + (fault.warmup_seconds or 0)))
    with cluster.run_load(f"--seed={seed}", f"--warmup={warmup_ms}ms") as run:
        node, partner = list_members(logs[run.busiest_log])[::-1 if fails_standby else 1]
        trial = FailoverTrial(cluster, logs, node, partner, random.Random(seed))
        time.sleep(max(0, run.start_time + LEAD_SECONDS - time.time()))
        steal_meter = StealMeter()
        fault.inject(trial)
        trial.metrics["steal_cores"] = steal_meter.measure_cores()
    metrics = measure_latencies(run.report, trial) | trial.metrics
    if fault.warmup_seconds is not None:
        metrics["worst_log_p99"] = run.report.get("worst_log_p99_ms") or get_latency_ms(run.report, "p99")
        metrics["p99.9"] = get_latency_ms(run.report, "p99.9")
    changes = [change for change in read_epoch_changes(cluster.deployment, trial.start_time, trial.end_time)
               if not cluster.load.log_count or change.log_name != "default"]
    phases, causes = summarize_changes(changes, trial.list_affected_logs(), run.busiest_log)
    if causes:
        print(f"other_changes: {causes}", file=sys.stderr)
    return metrics | phases | {"trial_s": time.time() - setup_time}


def select_worst(values: Sequence[Metric]) -> Metric:
    return max(values, key=lambda value: value if isinstance(value, (int, float)) else value[-1])


def measure_faults(load: Load, names: list[str], options: MeasurementOptions) -> Metrics:
    """Prints each trial to standard error, and returns the worst value of each metric."""
    first_fault = FAULTS[names[0]]
    load = load.apply_scale(options)
    load = replace(load, rate=round(load.rate * first_fault.load_factor),
                   hot_log_rate=round(load.hot_log_rate * first_fault.load_factor))
    values: dict[str, list[Metric]] = defaultdict(list)
    with start_failover_cluster(options, load, first_fault.is_routed) as cluster:
        if load.log_count:
            # The volumes grow during the first load.
            cluster.wait_until_synchronized()
            with cluster.run_load():
                time.sleep(options.get_seconds(8))
        for name_index, name in enumerate(names):
            fault = FAULTS[name]
            for index in range(min(options.trial_count, fault.max_trial_count or options.trial_count)):
                fails_standby = fault.has_roles and index % 2 == 1
                metrics = run_trial(cluster, fault, 100 * name_index + index + 1, fails_standby)
                role = ("standby" if fails_standby else "primary") if fault.has_roles else "all"
                print(name, role, *format_metrics(metrics), file=sys.stderr, flush=True)
                for metric, value in metrics.items():
                    values[metric].append(value)
    return {metric: select_worst(trial_values) for metric, trial_values in values.items()}


def measure_idle_failure(options: MeasurementOptions, log_count: int, fails_rack: bool = False) -> Metrics:
    with start_failover_cluster(options, Load(MAX_NODE_COUNT, options.scale_value(log_count), 0)) as cluster:
        cluster.wait_until_synchronized()
        nodes = [node for node in cluster.list_nodes() if get_rack(node) == "rack1"] if fails_rack else ["n1"]
        log_names = {name for name, log in cluster.list_logs().items() if set(nodes) & set(list_members(log))}
        start_time = time.time()
        cluster.deployment.kill_nodes(nodes)
        time.sleep(2)
        changes = read_epoch_changes(cluster.deployment, start_time, time.time())
        return summarize_changes(changes, log_names)[0]


def measure_overload(options: MeasurementOptions) -> Metrics:
    load = replace(LOADS["platform"], rate=1_000_000).apply_scale(options)
    with start_failover_cluster(options, load) as cluster:
        cluster.wait_until_synchronized()
        with cluster.run_load() as run:
            time.sleep(options.seconds or 8)
        metrics, causes = summarize_changes(
            read_epoch_changes(cluster.deployment, run.start_time, time.time()), set())
        print(f"other_changes: {causes}", file=sys.stderr)
        return summarize_load(run.report) | metrics


# The faults of a group share one cluster.
GROUPS = {**{name: [name] for name in FAULTS}, "node-faults": ["kill", "freeze", "stall"],
          "network-faults": ["partition", "partition-output", "partition-input", "peer-loss"],
          "lasting-faults": ["slow-disk", "periodic-stalls", "return", "all-disks-stall", "host-pauses"]}

CASES: dict[str, Case] = {
    **{f"failover-{load_name}-{group}": partial(measure_faults, load, names)
       for load_name, load in LOADS.items() for group, names in GROUPS.items()},
    "failover-batches": {"8": partial(measure_idle_failure, log_count=48),
                         "168": partial(measure_idle_failure, log_count=1000),
                         "672": partial(measure_idle_failure, log_count=1000, fails_rack=True)},
    "overload-changes": measure_overload,
}
