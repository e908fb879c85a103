"""Derives the metrics of one trial from the timeline of `rwal bench --json`."""

import math
from statistics import mean, median

from deployment import JsonObject

BASELINE_SECONDS = 0.5
# Latency is back to normal at the first run of this many intervals whose p99 is below twice the baseline.
NORMAL_INTERVAL_COUNT = 4


def get_latency_ms(summary: JsonObject, percentile: str) -> float:
    """An unconfirmed commit counts as infinite."""
    latency_ms: float | None = summary["latency_ms"][percentile]
    return math.inf if latency_ms is None else latency_ms


def select_intervals(report: JsonObject, start_time: float, end_time: float) -> list[JsonObject]:
    """Returns the intervals that end between two Unix times, with `elapsed_ms` since `start_time`."""
    first_end_time = report["start_unix_seconds"] + report["timeline"][1]["start_seconds"]
    return [{**interval, "elapsed_ms": 1000 * (first_end_time + interval["start_seconds"] - start_time)}
            for interval in report["timeline"]
            if start_time < first_end_time + interval["start_seconds"] <= end_time]


def list_p99_latencies(intervals: list[JsonObject]) -> list[float]:
    return [get_latency_ms(interval, "p99") for interval in intervals]


def measure_recovery_ms(intervals: list[JsonObject], baseline_p99_ms: float) -> float:
    """Returns the time from the end of the longest gap until latency is back to normal."""
    resumption = max(intervals, key=lambda interval: float(interval["max_confirmation_gap_ms"]))
    for index in range(intervals.index(resumption), len(intervals) - NORMAL_INTERVAL_COUNT + 1):
        if max(list_p99_latencies(intervals[index:index + NORMAL_INTERVAL_COUNT])) < 2 * baseline_p99_ms:
            return float(intervals[index]["elapsed_ms"] - resumption["elapsed_ms"])
    return math.inf


def measure_window(report: JsonObject, start_time: float, end_time: float) -> dict[str, float]:
    """benchmarks/faults.md defines the metrics."""
    intervals = select_intervals(report, start_time, end_time)
    baseline_intervals = select_intervals(report, start_time - BASELINE_SECONDS, start_time)
    baseline_p99_ms = median(list_p99_latencies(baseline_intervals))
    is_gap_open = intervals[-1]["confirmed_per_second"] == 0
    return {
        "gap": math.inf if is_gap_open else max(row["max_confirmation_gap_ms"] for row in intervals),
        "slowest": max(get_latency_ms(interval, "max") for interval in intervals),
        "recovery": measure_recovery_ms(intervals, baseline_p99_ms),
        "p99_ratio": median(list_p99_latencies(intervals)) / baseline_p99_ms,
        "rate": mean(interval["confirmed_per_second"] for interval in intervals),
        "resume": next((interval["elapsed_ms"] for interval in intervals if interval["confirmed_per_second"]),
                       math.inf),
    }
