"""The example engines: takeover gaps, latency beside `rwal bench` and RocksDB's own WAL, and faults."""

import json
import os
import random
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from pathlib import Path

from deployment import TIMEOUT_SECONDS, Deployment
from engine_faults import check_restore, create_engine_pairs, inject_random_faults
from engine_instances import ROCKSDB, WALLET, Instance, check_wallet, run_engine_command, start_wallet
from measurements import (TOURNAMENT_SECONDS, Case, MeasurementOptions, Metrics, run_program,
                          start_reference_cluster, summarize_load)
from node_faults import pause_process
from scenario_run import create_archive
from timeline import get_latency_ms
from wallet_servers import WalletServer

# Each instance is active for this long before its fault, which covers one checkpoint.
ACTIVE_SECONDS = 3
ROCKSDB_THREAD_COUNTS = 32, 128, 512, 2048

EngineFault = Callable[[Deployment, Instance], AbstractContextManager[None]]


class FilteredDeployment(Deployment):
    """Runs all processes in one new network namespace, so that they may filter its packets."""

    def start_cluster(self, *options: str) -> subprocess.Popen[str]:
        holder = self.start_process("unshare", "--map-root-user", "--net", "sh", "-c",
                                    "ip link set lo up && echo && exec cat",
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline(), "cannot create user and network namespaces"
        self._command_prefix = ["nsenter", f"--target={holder.pid}", "--user", "--preserve-credentials",
                                "--net", "env", f"PATH={os.environ['PATH']}:/usr/sbin"]
        return super().start_cluster(*options)


@contextmanager
def kill_engine(deployment: Deployment, instance: Instance | WalletServer) -> Iterator[None]:
    instance.process.kill()
    yield


@contextmanager
def pause_engine(deployment: Deployment, instance: Instance | WalletServer) -> Iterator[None]:
    instance.process.send_signal(signal.SIGSTOP)
    yield
    instance.process.send_signal(signal.SIGCONT)


@contextmanager
def block_engine_loop(deployment: Deployment, instance: Instance) -> Iterator[None]:
    instance.process.send_signal(signal.SIGUSR1)
    yield
    instance.process.send_signal(signal.SIGUSR1)


@contextmanager
def drop_engine_packets(deployment: Deployment, instance: Instance | WalletServer) -> Iterator[None]:
    sockets = run_engine_command(deployment, "ss", "--tcp", "--numeric", "--processes").stdout
    ports = ",".join(re.findall(rf":(\d+) +\S+:\d+ .*pid={instance.process.pid},", sockets))
    run_engine_command(deployment, "nft", f"""table ip engine {{ chain input {{
        type filter hook input priority 0; tcp sport {{{ports}}} drop; tcp dport {{{ports}}} drop; }};
    }}""").check_returncode()
    yield
    run_engine_command(deployment, "nft", "delete table ip engine").check_returncode()


@contextmanager
def pause_engine_and_primary(deployment: Deployment, instance: Instance) -> Iterator[None]:
    with pause_process(deployment, deployment.get_status()["primary"]), pause_engine(deployment, instance):
        yield


def measure_gap_ms(old_instance: Instance, new_instance: Instance) -> float:
    """Returns the time from the last result that one instance wrote to the first one of the other."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while new_instance.get_acknowledged_bytes() == 0:
        if time.monotonic() > deadline:
            raise RuntimeError(f"no takeover within {TIMEOUT_SECONDS} s")
        time.sleep(0.001)
    return 1000 * (time.time() - old_instance.acknowledgment_path.stat().st_mtime)


def list_payout_ids(instance: Instance) -> list[int]:
    return [int(line.split()[0]) for line in instance.acknowledgment_path.read_bytes().split(b"\n")[:-1]]


def measure_takeover(inject_fault: EngineFault, options: MeasurementOptions) -> Metrics:
    gaps = []
    with start_reference_cluster(options, deployment_class=FilteredDeployment) as deployment:
        for _ in range(options.trial_count):
            deployment.wait_until_synchronized()
            old_instance = start_wallet(deployment, "a", "--stall-on-signal", rate=options.get_rate())
            new_instance = start_wallet(deployment, "b", "--follow", rate=options.get_rate())
            time.sleep(options.get_seconds(ACTIVE_SECONDS))
            if new_instance.get_acknowledged_bytes():
                raise RuntimeError("the follower took over before the fault")
            with inject_fault(deployment, old_instance):
                gaps.append(measure_gap_ms(old_instance, new_instance))
            if inject_fault is kill_engine:
                old_instance.wait_for_exit(-signal.SIGKILL)
            elif "writer_fenced" not in (errors := old_instance.wait_for_exit(1)[1]):
                raise RuntimeError(f"the old instance was not fenced: {errors}")
            new_instance.stop_load()
            if max(list_payout_ids(old_instance)) >= min(list_payout_ids(new_instance)):
                raise RuntimeError("the old instance confirmed a transaction that the takeover lacks")
            check_wallet(deployment, "b.db")
            for instance in old_instance, new_instance:
                instance.acknowledgment_path.unlink()
    return {"gap": (statistics.median(gaps), max(gaps))}


def measure_lost_engine(options: MeasurementOptions) -> Metrics:
    """The consumer of the lost instance stays, so only the archive releases the log."""
    with (create_archive("file", options) as url,
          start_reference_cluster(options, cluster_options=[f"--set=archive_url={url}"]) as deployment):
        old_instance = start_wallet(deployment, "a", rate=options.get_rate())
        new_instance = start_wallet(deployment, "b", "--follow", rate=options.get_rate(), timeout="3s")
        old_instance.wait_for_results()
        old_instance.process.kill()
        gap_ms = measure_gap_ms(old_instance, new_instance)
        time.sleep(options.get_seconds(TOURNAMENT_SECONDS))
        report = new_instance.stop_load()
        check_wallet(deployment, "b.db")
    return {"gap": gap_ms, "refused": 0, "unknown": 0, **summarize_load(report)}


def measure_wallet_latency(options: MeasurementOptions) -> Metrics:
    """Alternates three runs of each program. `excess` is the wallet's p99 minus that of `rwal bench`."""
    load = (f"--rate={options.get_rate()}", f"--duration={options.get_seconds(TOURNAMENT_SECONDS)}s")

    def measure_p99(uses_wallet: bool) -> float:
        with start_reference_cluster(options) as deployment:
            command = ([str(WALLET), "load", f"--database={deployment.directory}/wallet.db"] if uses_wallet
                       else [str(deployment.executable), "bench", *options.list_bench_options()])
            report = json.loads(run_program(*command, *load, f"--config={deployment.config_path}", "--json"))
        return get_latency_ms(report, "p99")

    runs = [(measure_p99(uses_wallet=True), measure_p99(uses_wallet=False)) for _ in range(3)]
    excesses = [wallet - bench for wallet, bench in runs]
    return {"wallet_p99": [run[0] for run in runs], "bench_p99": [run[1] for run in runs],
            "excess": (statistics.median(excesses), max(excesses))}


def measure_rocksdb_rate(options: MeasurementOptions, thread_count: int, uses_native_wal: bool) -> float:
    """Returns thousands of commits per second. The database and the nodes share the disk of /var/tmp."""
    with tempfile.TemporaryDirectory(prefix="rwal-", dir="/var/tmp") as directory, ExitStack() as exit_stack:
        deployment = Deployment(Path(directory), exit_stack, options.base_port)
        if not uses_native_wal:
            deployment.start_cluster(*options.list_cluster_options("--set=log_budget=1GB"))
            deployment.wait_for_status(
                lambda status: not any(node.get("unprepared_bytes") for node in status["nodes"]))
        output = run_program(
            ROCKSDB, "load", "--native-wal" if uses_native_wal else f"--config={deployment.config_path}",
            f"--directory={directory}/rocksdb", "--instance=a", f"--threads={thread_count}",
            f"--duration={options.get_seconds(20)}s", "--json")
    return float(json.loads(output)["confirmed_per_second"]) / 1000


def measure_rocksdb(options: MeasurementOptions) -> Metrics:
    """Alternates rwal and RocksDB's own WAL. `ratio` compares each at its best thread count."""
    rwal_rates, native_rates = [], []
    for thread_count in map(options.scale_value, ROCKSDB_THREAD_COUNTS):
        rwal_rates.append(measure_rocksdb_rate(options, thread_count, uses_native_wal=False))
        native_rates.append(measure_rocksdb_rate(options, thread_count, uses_native_wal=True))
    return {"rwal_k/s": rwal_rates, "native_k/s": native_rates, "ratio": max(rwal_rates) / max(native_rates)}


def measure_random_faults(options: MeasurementOptions) -> Metrics:
    """Injects three faults for each trial, and then restores the log."""
    seed = random.randrange(1_000_000)
    print(f"engine-faults seed={seed}", file=sys.stderr)
    with (create_archive("file", options) as url,
          start_reference_cluster(options, "256MiB", [f"--set=archive_url={url}"]) as deployment):
        pairs = create_engine_pairs(deployment)
        inject_random_faults(deployment, pairs, random.Random(seed), 3 * options.trial_count)
        for pair in pairs:
            pair.stop_and_check()
        check_restore(deployment, pairs)
        return {"faults": 3 * options.trial_count, "starts": sum(pair.start_count for pair in pairs),
                "commits": deployment.get_status()["commit_lsn"]}


CASES: dict[str, Case] = {
    "engine-killed": partial(measure_takeover, kill_engine),
    "engine-paused": partial(measure_takeover, pause_engine),
    "engine-deadlocked": partial(measure_takeover, block_engine_loop),
    "engine-partitioned": partial(measure_takeover, drop_engine_packets),
    "engine-and-primary-paused": partial(measure_takeover, pause_engine_and_primary),
    "engine-lost": measure_lost_engine,
    "engine-latency": measure_wallet_latency,
    "engine-rocksdb": measure_rocksdb,
    "engine-faults": measure_random_faults,
}
