"""What an archive adds to the latency of commits and to the CPU time of the nodes."""

import tempfile
from contextlib import ExitStack
from functools import partial

from archive_stores import start_s3_store
from deployment import JsonObject
from measurements import Case, MeasurementOptions, Metrics, measure_rwal


def summarize_nodes(report: JsonObject) -> Metrics:
    nodes = report["nodes"].values()
    return {"nodes_cpu": sum(node["cpu_seconds_per_million_commits"] for node in nodes),
            "resident_mib": max(node["peak_resident_bytes"] for node in nodes) / 2**20}


def measure_archive_cost(scheme: str, options: MeasurementOptions) -> Metrics:
    """The file archive is on tmpfs. In a virtual machine, run peers/prefault_memory.py beside this case."""
    with ExitStack() as exit_stack:
        arguments = ["--warmup=500ms"]
        if scheme == "file":
            directory = exit_stack.enter_context(tempfile.TemporaryDirectory(prefix="rwal-", dir="/dev/shm"))
            arguments.append(f"--set=archive_url=file://{directory}")
        elif scheme == "s3":
            arguments.append(f"--set=archive_url={exit_stack.enter_context(start_s3_store(options)).url}")
        metrics = measure_rwal(options, seconds=15, arguments=arguments, summarize_report=summarize_nodes)
    return metrics


CASES: dict[str, Case] = {
    "archive-cost": {scheme: partial(measure_archive_cost, scheme) for scheme in ("none", "file", "s3")},
}
