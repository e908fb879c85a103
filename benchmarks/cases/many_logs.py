"""Many logs on shared nodes, with TLS and reference disks. `--scale` also scales the number of logs."""

from collections.abc import Sequence
from functools import partial

from deployment import JsonObject
from measurements import TOURNAMENT_SECONDS, Case, MeasurementOptions, Metrics, measure_rwal
from timeline import get_latency_ms

ZIPF_RATE = 350_000
HOT_LOG_RATE = 250_000


def summarize_platform(report: JsonObject) -> Metrics:
    nodes = report["nodes"].values()
    # With a hot log, these are its nodes.
    busiest_nodes = sorted(nodes, key=lambda node: float(node.get("volume_appended_bytes", 0)))[-3:]
    return {"worst_log_p99": report["worst_log_p99_ms"] or float("inf"), "max": get_latency_ms(report, "max"),
            "epoch_changes": report["epoch_change_count"], "lag": report["reader_lag_ms"]["p99"] or 0,
            "node_cores": sum(node["cores"] for node in nodes), "client_cores": report["bench_cores"],
            "writes_per_byte": max(node.get("disk_writes_per_stored_byte", 0) for node in busiest_nodes),
            "resident_mib": max(node["peak_resident_bytes"] for node in nodes) / 2**20}


def measure_logs(options: MeasurementOptions, log_count: int = 1000, node_count: int = 12,
                 rate: int = ZIPF_RATE, hot_log_rate: int = HOT_LOG_RATE, seconds: int = TOURNAMENT_SECONDS,
                 signal: str | None = None, settings: Sequence[str] = ()) -> Metrics:
    arguments = ["--tls", f"--nodes={node_count}", "--racks=3", f"--logs={options.scale_value(log_count)}",
                 "--set=node_budget=4GB", f"--hot-log-rate={options.scale_value(hot_log_rate)}",
                 "--clients=4", *(f"--set={setting}" for setting in settings)]
    if signal:
        arguments += [f"--signal={signal}", f"--signal-after={options.get_seconds(seconds) / 2}"]
    return measure_rwal(options, "reference", rate, seconds, arguments, summarize_platform)


CASES: dict[str, Case] = {
    "platform": measure_logs,
    "platform-failover": {signal.lower(): partial(measure_logs, seconds=20, signal=signal)
                          for signal in ("KILL", "STOP")},
    "platform-32": partial(measure_logs, log_count=32, node_count=3, rate=250_000, hot_log_rate=0,
                           seconds=20),
    "platform-10000": partial(measure_logs, log_count=10_000),
    "platform-idle": partial(measure_logs, rate=1, hot_log_rate=0, seconds=20),
}
