"""Restart time, idle cost, the example engine, and many logs on one etcd."""

import json
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from certificates import remove_certificate
from deployment import NODES, PORT_COUNT, Deployment
from measurements import (BENCH_GLOBALS, NORMAL_RATE, REPORT_TIMEOUT_SECONDS, TOURNAMENT_SECONDS, Case,
                          MeasurementOptions, Metrics, create_deployment, run_program,
                          start_reference_cluster, summarize_load)
from scenario_run import run_scenario
from scenarios import build_scenarios
from timeline import measure_window

NODE_PORT_COUNT = 2 * len(NODES)


def measure_restart(options: MeasurementOptions) -> Metrics:
    """A full log is writable after the restart plus the resumption that follows a checkpoint."""
    metrics = run_scenario(build_scenarios(options.get_rate())["full-log"], options).trial_metrics[0]
    return {"restart": metrics["restart"], "writable": metrics["restart"] + metrics["resume"]}


def measure_idle(options: MeasurementOptions) -> Metrics:
    """The log holds commits, so the result includes their scrub."""
    seconds = options.get_seconds(10)
    with start_reference_cluster(options) as deployment:
        deployment.run_command("bench", f"--rate={options.get_rate(NORMAL_RATE)}", "--duration=2s")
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
            wallet, "load", *arguments, "--json", f"--rate={options.get_rate()}",
            f"--duration={options.get_seconds(TOURNAMENT_SECONDS)}s"))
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
        if (certificate_directory := first_log.config_path.with_name("certs")).exists():
            shutil.copytree(certificate_directory, deployment.config_path.with_name("certs"))
            for name, role in {"admin": "admin", **dict.fromkeys(NODES, "node")}.items():
                remove_certificate(deployment, name)
                deployment.run_executable("certs", "issue", "--directory=cluster/certs", f"--role={role}",
                                          f"--name={name}", f"--log-name=log{index}", "--host=127.0.0.1")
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
        benches = [log.start_command("bench", f"--rate={options.get_rate(5000)}", "--connections=4",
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


CASES: dict[str, Case] = {
    "restart": measure_restart,
    "idle": measure_idle,
    "wallet": measure_wallet,
    "many-logs": measure_many_logs,
}
