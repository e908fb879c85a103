"""What the cases share. Each `measure_` function starts its servers, takes one measurement and stops them."""

import json
import math
import os
import runpy
import subprocess
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from deployment import BASE_PORT, BUILD_DIRECTORY, SOURCE_DIRECTORY, Deployment, JsonObject, list_members
from node_faults import REFERENCE_PROFILE
from timeline import get_latency_ms

BENCH_SCRIPT = SOURCE_DIRECTORY / "scripts/bench"
BENCH_GLOBALS = runpy.run_path(str(BENCH_SCRIPT))
NORMAL_RATE = 40_000
PEAK_RATE = 250_000
TOURNAMENT_SECONDS = 90
REPORT_TIMEOUT_SECONDS = 300
MIN_CPU_COUNT_FOR_SPLIT = 16

Metric = float | list[float] | tuple[float, float]
Metrics = dict[str, Metric]


@dataclass(frozen=True)
class MeasurementOptions:
    """The options of benchmarks/run. None leaves the value to the case."""

    rate: int | None = None
    seconds: int | None = None
    scale: float = 1
    trial_count: int = 10
    uses_tls: bool = False
    writer_count: int | None = None
    connection_count: int | None = None
    settings: list[str] = field(default_factory=list)
    base_port: int = BASE_PORT
    archive_parent_directory: Path = Path("/var/tmp")
    store_cpus: str | None = None
    peer_directory: Path = SOURCE_DIRECTORY / "benchmarks/peers"
    peer_install_directory: Path = Path("/tmp/peers")

    def scale_value(self, value: int) -> int:
        return math.ceil(value * self.scale)

    def get_rate(self, default_rate: int = PEAK_RATE) -> int:
        return self.rate or self.scale_value(default_rate)

    def get_seconds(self, default_seconds: int) -> int:
        return self.seconds or self.scale_value(default_seconds)

    def list_cluster_options(self, *case_options: str) -> list[str]:
        """Returns `case_options` and the user's options for `rwal dev`."""
        tls_options = ["--tls"] if self.uses_tls and "--tls" not in case_options else []
        return [*case_options, *tls_options, *(f"--set={setting}" for setting in self.settings)]

    def list_bench_options(self, *case_options: str) -> list[str]:
        """Returns `case_options` for `rwal bench`, and the user's client shape unless they have one."""
        shape = {"--writers": self.writer_count, "--connections": self.connection_count}
        if any(option.startswith(tuple(shape)) for option in case_options):
            return list(case_options)
        return [*case_options, *(f"{name}={count}" for name, count in shape.items() if count)]


Measurement = Callable[[MeasurementOptions], Metrics]
# One measurement, or several by label.
Case = Measurement | Mapping[str, Measurement]


def format_metric(value: Metric) -> str:
    if isinstance(value, (list, tuple)):
        return ("," if isinstance(value, list) else "/").join(map(format_metric, value))
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_metrics(metrics: Metrics) -> list[str]:
    return [f"{metric}={format_metric(value)}" for metric, value in metrics.items()]


def run_program(*command: str | Path) -> str:
    """Returns the standard output. A failure raises an error that contains the standard error."""
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"exit_status={result.returncode}: {result.stderr or result.stdout}")
    return result.stdout


def summarize_load(report: JsonObject) -> Metrics:
    metrics: Metrics = {"k/s": report["confirmed_per_second"] / 1000}
    for percentile in "p50", "p99", "p99.9":
        metrics[percentile] = get_latency_ms(report, percentile)
    for outcome in "refused", "unknown":
        if count := report[f"{outcome}_count"]:
            metrics[outcome] = count
    return metrics


def summarize_cpu(report: JsonObject) -> Metrics:
    members = list_members(report)
    cpu = {node: usage["cpu_seconds_per_million_commits"] for node, usage in report["nodes"].items()}
    return {"cpu": sum(cpu.pop(node) for node in members), "spare_cpu": sum(cpu.values()),
            "client_cpu": report["client_cpu_seconds_per_million_commits"]}


def measure_rwal(
    options: MeasurementOptions, profile: str = "flush-only", rate: int = PEAK_RATE, seconds: int = 8,
    arguments: Sequence[str] = (), summarize_report: Callable[[JsonObject], Metrics] = summarize_cpu
) -> Metrics:
    report = json.loads(run_program(
        BENCH_SCRIPT, f"--rwal={BUILD_DIRECTORY}/bin/rwal", f"--profile={profile}",
        f"--base-port={options.base_port}", f"--rate={rate and options.get_rate(rate)}",
        f"--duration={options.get_seconds(seconds)}s",
        *options.list_cluster_options(*options.list_bench_options(*arguments))))
    return summarize_load(report) | summarize_report(report)


def measure_peer(
    options: MeasurementOptions, peer: str = "postgres-batched", profile: str = "flush-only",
    rate: int = PEAK_RATE, seconds: int = 8, environment: Sequence[str] = ()
) -> Metrics:
    report = json.loads(run_program(
        "env", f"BASE_PORT={options.base_port}", *environment, options.peer_directory.resolve() / "run.sh",
        options.peer_install_directory, "/var/tmp" if profile == "real" else "/dev/shm", peer, profile,
        str(options.get_rate(rate)), str(options.get_seconds(seconds))))
    return {"k/s": report["throughput"] / 1000, "p50": report["p50_ms"] or math.inf,
            "p99": report["p99_ms"] or math.inf, "p99.9": report["p999_ms"] or math.inf,
            "cpu": report["cpu_seconds_per_million"]}


@contextmanager
def create_deployment(
    base_port: int = BASE_PORT, deployment_class: type[Deployment] = Deployment
) -> Iterator[Deployment]:
    with tempfile.TemporaryDirectory(prefix="rwal-", dir="/dev/shm") as directory, ExitStack() as exit_stack:
        deployment = deployment_class(Path(directory), exit_stack, base_port)
        try:
            yield deployment
        except Exception as error:
            error.add_note(deployment.read_node_logs())
            raise


@contextmanager
def start_reference_cluster(
    options: MeasurementOptions, log_budget: str = "4GB", cluster_options: Sequence[str] = (),
    deployment_class: type[Deployment] = Deployment
) -> Iterator[Deployment]:
    with create_deployment(options.base_port, deployment_class) as deployment:
        deployment.start_cluster(*options.list_cluster_options(
            *REFERENCE_PROFILE, f"--set=log_budget={log_budget}", *cluster_options))
        deployment.wait_until_synchronized()
        yield deployment


@contextmanager
def start_separate_cluster(
    options: MeasurementOptions, deployment_class: type[Deployment] = Deployment
) -> Iterator[Deployment]:
    """With enough CPUs, the log gets one half of them, and the processes of the block get the other."""
    cpus = sorted(os.sched_getaffinity(0))
    half_count = len(cpus) // 2 if len(cpus) >= MIN_CPU_COUNT_FOR_SPLIT else 0
    os.sched_setaffinity(0, cpus[:half_count] or cpus)
    try:
        with start_reference_cluster(options, deployment_class=deployment_class) as deployment:
            os.sched_setaffinity(0, cpus[half_count:])
            yield deployment
    finally:
        os.sched_setaffinity(0, cpus)
