"""`rwal-wallet serve`, measured at the game servers: latency, takeover gaps and linearizability."""

import json
import random
import statistics
import sys
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial

from cases.engines import ACTIVE_SECONDS, FilteredDeployment, drop_engine_packets, kill_engine, pause_engine
from deployment import Deployment, JsonObject
from engine_instances import WALLET, check_wallet
from measurements import (TOURNAMENT_SECONDS, Case, MeasurementOptions, Metrics, run_program,
                          start_reference_cluster, start_separate_cluster)
from timeline import get_latency_ms
from wallet_faults import WalletDeployment, WalletFaultRun
from wallet_history import list_violating_players, parse_history
from wallet_servers import WalletServer, start_bench

FAULT_SECONDS = 2


def list_shape_options(options: MeasurementOptions) -> list[str]:
    return [f"--connections={options.connection_count}"] if options.connection_count else []


def count_failures(report: JsonObject) -> int:
    return int(report["offered_count"] - report["confirmed_count"])


def summarize_trials(values: list[float]) -> tuple[float, float]:
    return statistics.median(values), max(values)


def measure_latency(thread_count: int, read_percent: int, options: MeasurementOptions) -> Metrics:
    """Alternates up to three runs of `bench` and `load`, without a follower. `excess` compares their p99."""
    load = [f"--rate={options.get_rate()}", f"--duration={options.get_seconds(TOURNAMENT_SECONDS)}s"]

    def run_load(uses_network: bool) -> JsonObject:
        with start_separate_cluster(options) as deployment:
            command = ["load", f"--database={deployment.directory}/a.db"]
            if uses_network:
                WalletServer(deployment, "a", f"--threads={thread_count}").wait_for_state("active")
                command = ["bench", f"--threads={thread_count}", f"--read-percent={read_percent}",
                           *list_shape_options(options)]
            output = run_program(WALLET, *command, *load, "--json", f"--config={deployment.config_path}")
        return dict(json.loads(output))

    runs = [(run_load(uses_network=True), run_load(uses_network=False))
            for _ in range(min(3, options.trial_count))]
    bench_p99, load_p99 = ([get_latency_ms(report, "p99") for report in reports] for reports in zip(*runs))
    excesses = [bench - load for bench, load in zip(bench_p99, load_p99)]
    p50 = [get_latency_ms(bench, "p50") - get_latency_ms(load, "p50") for bench, load in runs]
    return {"bench_p99": bench_p99, "load_p99": load_p99, "excess": summarize_trials(excesses),
            "p50_excess": summarize_trials(p50), "failed": sum(count_failures(run[0]) for run in runs)}


def measure_gap(inject_fault: Callable[[Deployment, WalletServer], AbstractContextManager[None]],
                options: MeasurementOptions) -> Metrics:
    reports = []
    with start_separate_cluster(options, FilteredDeployment) as deployment:
        active = WalletServer(deployment, "a")
        active.wait_for_state("active")
        follower = WalletServer(deployment, "b")
        for _ in range(options.trial_count):
            follower.wait_for_state("following")
            bench = start_bench(deployment, "bench", *list_shape_options(options), rate=options.get_rate(),
                                timeout="3s")
            time.sleep(options.get_seconds(ACTIVE_SECONDS))
            if follower.is_active():
                raise RuntimeError("the follower took over before the fault")
            with inject_fault(deployment, active):
                time.sleep(FAULT_SECONDS)
                follower.wait_for_state("active")
                reports.append(bench.stop_load())
            check_wallet(deployment, f"{follower.name}.db")
            bench.acknowledgment_path.unlink()
            active.process.kill()
            active.process.wait()
            active.start_process()
            active, follower = follower, active
    gaps = [report["max_confirmation_gap_ms"] for report in reports]
    latencies = [get_latency_ms(report, "max") for report in reports]
    return {"gap": summarize_trials(gaps), "slowest": summarize_trials(latencies),
            "failed": sum(map(count_failures, reports))}


def measure_linearizability(options: MeasurementOptions) -> Metrics:
    """Writes the history to the archive parent directory, so that other checkers can read it."""
    seed = random.randrange(1_000_000)
    path = options.archive_parent_directory / f"wallet-{seed}.history"
    print(f"wallet-linearizability seed={seed} history={path}", file=sys.stderr)
    with start_reference_cluster(options, "256MiB", deployment_class=WalletDeployment) as deployment:
        assert isinstance(deployment, WalletDeployment)
        run = WalletFaultRun(deployment, seed, options.get_rate(1000))
        while run.fault_count < options.scale_value(200):
            run.run_round()
        report, lines = run.finish_run()
    path.write_text("".join(f"{line}\n" for line in lines))
    if players := list_violating_players(parse_history(lines)):
        raise RuntimeError(f"history={path} is not linearizable for players={players}")
    return {"faults": run.fault_count, "starts": sum(server.start_count for server in run.servers),
            "operations": len(lines), "failed": count_failures(report)}


CASES: dict[str, Case] = {
    "wallet-latency": partial(measure_latency, 2, 0),
    "wallet-latency-one-thread": partial(measure_latency, 1, 0),
    "wallet-latency-reads": partial(measure_latency, 2, 20),
    "wallet-killed": partial(measure_gap, kill_engine),
    "wallet-paused": partial(measure_gap, pause_engine),
    "wallet-partitioned": partial(measure_gap, drop_engine_packets),
    "wallet-linearizability": measure_linearizability,
}
