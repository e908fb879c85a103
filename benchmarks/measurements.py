"""Each `measure_` function starts its own servers, takes one measurement and stops them."""

import json
import math
import runpy
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from deployment import BASE_PORT, NODES, PORT_COUNT, SOURCE_DIRECTORY, Deployment, JsonObject, list_members
from scenario_run import REPORT_TIMEOUT_SECONDS, RunOptions, run_scenario
from scenarios import build_scenarios
from timeline import get_latency_ms, list_p99_latencies, measure_window

BENCH_SCRIPT = SOURCE_DIRECTORY / "scripts/bench"
BENCH_GLOBALS = runpy.run_path(str(BENCH_SCRIPT))
NORMAL_RATE = 40_000
PEAK_RATE = 250_000
TOURNAMENT_SECONDS = 90
NODE_PORT_COUNT = 2 * len(NODES)

Metrics = dict[str, float | list[float]]


@dataclass(frozen=True)
class MeasurementOptions:
    peer_directory: Path
    peer_install_directory: Path
    scale: float
    settings: list[str]

    def scale_value(self, value: int) -> int:
        return math.ceil(value * self.scale)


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
    return {"cpu": sum(report["nodes"][node]["cpu_seconds_per_million_commits"] for node in members)}


def summarize_tournament(report: JsonObject) -> Metrics:
    nodes = report["nodes"].values()
    return {"lag": report["reader_lag_ms"]["p99"],
            "resident_mib": max(node["peak_resident_bytes"] for node in nodes) / 2**20,
            "directory_mb": max(node["max_data_directory_bytes"] for node in nodes) / 1e6}


def summarize_failover(report: JsonObject) -> Metrics:
    intervals = [interval for interval in report["timeline"] if interval["offered_per_second"]]
    return {"gap": report["max_confirmation_gap_ms"], "timeline": list_p99_latencies(intervals)}


def summarize_replay(report: JsonObject) -> Metrics:
    return {"replay_k/s": report["replay"]["commits_per_second"] / 1000}


def measure_rwal(
    options: MeasurementOptions, profile: str = "flush-only", rate: int = PEAK_RATE, seconds: int = 8,
    arguments: Sequence[str] = (), summarize_report: Callable[[JsonObject], Metrics] = summarize_cpu
) -> Metrics:
    report = json.loads(run_program(
        BENCH_SCRIPT, f"--profile={profile}", f"--base-port={BASE_PORT}",
        f"--rate={options.scale_value(rate)}", f"--duration={options.scale_value(seconds)}s", *arguments,
        *(f"--set={setting}" for setting in options.settings)))
    return summarize_load(report) | summarize_report(report)


def measure_peer(
    options: MeasurementOptions, peer: str = "postgres-batched", profile: str = "flush-only",
    rate: int = PEAK_RATE, seconds: int = 8, environment: Sequence[str] = ()
) -> Metrics:
    report = json.loads(run_program(
        "env", f"BASE_PORT={BASE_PORT}", *environment, options.peer_directory / "run.sh",
        options.peer_install_directory, "/var/tmp" if profile == "real" else "/dev/shm", peer, profile,
        str(options.scale_value(rate)), str(options.scale_value(seconds))))
    return {"k/s": report["throughput"] / 1000, "p50": report["p50_ms"] or math.inf,
            "p99": report["p99_ms"] or math.inf, "p99.9": report["p999_ms"] or math.inf,
            "cpu": report["cpu_seconds_per_million"]}


def measure_step(options: MeasurementOptions) -> Metrics:
    step_seconds = options.scale_value(10)
    return measure_rwal(
        options, "reference", PEAK_RATE, 15,
        [f"--start-rate={options.scale_value(NORMAL_RATE)}", f"--start-duration={step_seconds}s"],
        lambda report: {"refused": report["refused_count"],
                        "first_second_p99": get_latency_ms(report["timeline"][step_seconds], "p99")})


def measure_failover(options: MeasurementOptions) -> Metrics:
    arguments = "--signal=KILL", f"--signal-after={options.scale_value(TOURNAMENT_SECONDS) / 2}"
    return measure_rwal(options, "reference", PEAK_RATE, TOURNAMENT_SECONDS, arguments, summarize_failover)


def measure_restart(options: MeasurementOptions) -> Metrics:
    """A full log is writable after the restart plus the resumption that follows a checkpoint."""
    rate = options.scale_value(PEAK_RATE)
    run_options = RunOptions(rate, 1, options.scale, options.settings, archive_parent_directory="")
    metrics = run_scenario(build_scenarios(rate)["full-log"], run_options, BASE_PORT).trial_metrics[0]
    return {"restart": metrics["restart"], "writable": metrics["restart"] + metrics["resume"]}


@contextmanager
def create_deployment(base_port: int = BASE_PORT) -> Iterator[Deployment]:
    with tempfile.TemporaryDirectory(prefix="rwal-", dir="/dev/shm") as directory, ExitStack() as exit_stack:
        yield Deployment(Path(directory), exit_stack, base_port)


@contextmanager
def start_reference_cluster(options: MeasurementOptions, log_budget: str = "4GB") -> Iterator[Deployment]:
    settings = *BENCH_GLOBALS["PROFILE_SETTINGS"]["reference"], f"log_budget={log_budget}", *options.settings
    with create_deployment() as deployment:
        deployment.start_cluster(*(f"--set={setting}" for setting in settings))
        deployment.wait_until_synchronized()
        yield deployment


def measure_idle(options: MeasurementOptions) -> Metrics:
    """The log holds commits, so the result includes their scrub."""
    seconds = options.scale_value(10)
    with start_reference_cluster(options) as deployment:
        deployment.run_command("bench", f"--rate={options.scale_value(NORMAL_RATE)}", "--duration=2s")
        time.sleep(seconds)  # Excludes the prewriting of segments.
        monitors = {role: BENCH_GLOBALS["NodeMonitor"](deployment.config_path.with_name(f"{node}.pid"))
                    for role, node in deployment.wait_until_synchronized().items()}
        time.sleep(seconds)
        for monitor in monitors.values():
            monitor.sample_usage()
    return {f"{role}%": 100 * monitor.cpu_seconds / seconds for role, monitor in monitors.items()}


def measure_wallet(options: MeasurementOptions) -> Metrics:
    with start_reference_cluster(options) as deployment:
        wallet = deployment.executable.with_name("rwal-wallet")
        arguments = (f"--config={deployment.config_path}", f"--database={deployment.directory}/wallet.db",
                     f"--acknowledgments={deployment.directory}/acknowledgments.txt")
        report = json.loads(run_program(
            wallet, "load", *arguments, "--json", f"--rate={options.scale_value(PEAK_RATE)}",
            f"--duration={options.scale_value(TOURNAMENT_SECONDS)}s"))
        start_time = time.monotonic()
        run_program(wallet, "audit", *arguments)
        return {**summarize_load(report), "audit_ms": 1000 * (time.monotonic() - start_time)}


@contextmanager
def start_additional_log(first_log: Deployment, index: int) -> Iterator[Deployment]:
    """Starts three nodes with the etcd and the settings of `first_log`."""
    with create_deployment(first_log.base_port + PORT_COUNT + NODE_PORT_COUNT * index) as deployment:
        config = first_log.config_path.read_text()
        for offset in range(NODE_PORT_COUNT):
            config = config.replace(f':{first_log.base_port + offset}"', f':{deployment.base_port + offset}"')
        deployment.config_path.parent.mkdir()
        deployment.config_path.write_text(f'log_name = "log{index}"\n{config}')
        deployment.run_command("init")
        for node in NODES:
            deployment.start_node(node)
        deployment.wait_until_synchronized()
        yield deployment


def measure_many_logs(options: MeasurementOptions) -> Metrics:
    """Kills all primaries together. `gap` is the longest confirmation gap of any log."""
    observation_seconds = 5
    with start_reference_cluster(options, "256MiB") as first_log, ExitStack() as exit_stack:
        logs = [first_log, *(exit_stack.enter_context(start_additional_log(first_log, index))
                             for index in range(1, options.scale_value(32)))]
        benches = [log.start_command("bench", f"--rate={options.scale_value(5000)}", "--connections=4",
                                     "--duration=10m", "--timeline-interval=100ms", "--json") for log in logs]
        for log in logs:
            log.wait_for_commits(1)
        time.sleep(observation_seconds)
        primaries = [log.wait_until_synchronized()["primary"] for log in logs]
        kill_time = time.time()
        for log, primary in zip(logs, primaries):
            log.signal_nodes(signal.SIGKILL, primary)
        time.sleep(observation_seconds)
        for bench in benches:
            bench.terminate()
        outputs = [bench.communicate(timeout=REPORT_TIMEOUT_SECONDS)[0] for bench in benches]
        if failure_count := sum(bench.returncode != 0 for bench in benches):
            raise RuntimeError(f"`rwal bench` failed on {failure_count} of {len(logs)} logs")
    reports = list(map(json.loads, outputs))
    gaps = [measure_window(report, kill_time, kill_time + observation_seconds)["gap"] for report in reports]
    return {"logs": len(logs), "gap": max(gaps), "min_gap": min(gaps),
            "verified": sum(report["verified_count"] for report in reports)}
