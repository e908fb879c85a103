"""The limits of one log, with TLS. The label `catalog` is a log of `rwal log create`."""

import os
import tempfile
import time
from functools import partial

from deployment import get_node_status
from measurements import (PEAK_RATE, TOURNAMENT_SECONDS, Case, Measurement, MeasurementOptions, Metrics,
                          measure_peer, measure_rwal, start_reference_cluster)
from node_faults import restart_all_nodes, wipe_disk

from .archive import HELD_CHECKPOINT
from .performance import POSTGRES_HIGH_RATE_ENVIRONMENT, WARMUP

ENGINE_SHAPE = ("--writers=64", "--connections=2")
FREQUENT_CHECKPOINTS = "--checkpoint-interval=200ms"
SATURATION_ARGUMENTS = (*ENGINE_SHAPE, FREQUENT_CHECKPOINTS, "--closed-loop=48000")
LARGE_COMMIT_ARGUMENTS = ("--min-records=245", "--max-records=245", "--record-size=4096")


def build_measurement(*arguments: str, profile: str = "flush-only", rate: int = PEAK_RATE) -> Measurement:
    return partial(measure_rwal, profile=profile, rate=rate, arguments=["--tls", WARMUP, *arguments])


def measure_on_8_cores(measure: Measurement, options: MeasurementOptions) -> Metrics:
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[:8])
    try:
        return measure(options)
    finally:
        os.sched_setaffinity(0, cpus)


def measure_many_connections(options: MeasurementOptions, *, kills_primary: bool) -> Metrics:
    """The clients take about 25 s to connect to the standby, so the kill comes later."""
    arguments = ["--tls", WARMUP, f"--connections={options.scale_value(10_000)}"]
    if kills_primary:
        arguments += ["--signal=KILL", f"--signal-after={options.get_seconds(TOURNAMENT_SECONDS) / 2}"]
    return measure_rwal(options, seconds=TOURNAMENT_SECONDS, arguments=arguments)


def measure_archived_tournament(options: MeasurementOptions) -> Metrics:
    """The archive takes about 18 GB of tmpfs. The checkpoint stays, so only the archive releases the log."""
    with tempfile.TemporaryDirectory(prefix="rwal-archive-", dir="/dev/shm") as directory:
        return measure_rwal(options, "reference", seconds=TOURNAMENT_SECONDS, arguments=[
            "--tls", WARMUP, *ENGINE_SHAPE, HELD_CHECKPOINT, f"--set=archive_url=file://{directory}"])


def measure_catch_up(options: MeasurementOptions) -> Metrics:
    """All nodes restart first, so the source has neither cached batches nor segment indexes."""
    with start_reference_cluster(options, cluster_options=["--tls"]) as deployment:
        deployment.run_command("checkpoint", "--consumer=history", "--lsn=0")
        deployment.run_command("bench", *ENGINE_SHAPE, f"--rate={options.get_rate(600_000)}",
                               f"--duration={options.get_seconds(4)}s")
        restart_all_nodes(deployment)
        spare = deployment.wait_until_synchronized()["spare"]
        held_bytes = deployment.get_status()["held_bytes"]
        with wipe_disk(deployment, spare):
            deployment.wait_for_status(lambda status: not get_node_status(status, spare)["synchronized"])
            start_time = time.monotonic()
        status = deployment.wait_for_status(lambda status: get_node_status(status, spare).get("durable_lsn"))
        copy_time = time.monotonic()
        missing_share = 1 - get_node_status(status, spare)["durable_lsn"] / status["commit_lsn"]
        deployment.wait_for_status(lambda status: get_node_status(status, spare)["synchronized"])
        end_time = time.monotonic()
        return {"MB": held_bytes / 1e6, "MB/s": missing_share * held_bytes / 1e6 / (end_time - copy_time),
                "with_start_MB/s": held_bytes / 1e6 / (end_time - start_time)}


CASES: dict[str, Case] = {
    "one-log-saturation": {
        "rwal": build_measurement(*SATURATION_ARGUMENTS, rate=0),
        "postgres": partial(measure_peer, rate=2_200_000, seconds=3,
                            environment=(*POSTGRES_HIGH_RATE_ENVIRONMENT, "THREADS=2"))},
    "one-log-bandwidth": build_measurement(*SATURATION_ARGUMENTS, profile="reference", rate=0),
    "one-log-million": {
        "rwal": build_measurement(*ENGINE_SHAPE, FREQUENT_CHECKPOINTS, rate=1_000_000),
        "postgres": partial(measure_peer, rate=1_000_000, seconds=4,
                            environment=POSTGRES_HIGH_RATE_ENVIRONMENT)},
    "one-log-8-cores": {
        "rwal": partial(measure_on_8_cores, build_measurement(*ENGINE_SHAPE)),
        "postgres": partial(measure_on_8_cores, measure_peer),
        "rwal-64-connections": partial(measure_on_8_cores, build_measurement("--connections=64"))},
    "one-log-10000-connections": {"steady": partial(measure_many_connections, kills_primary=False),
                                  "kill": partial(measure_many_connections, kills_primary=True)},
    "one-log-tournament": measure_archived_tournament,
    "one-log-bursts": build_measurement(*ENGINE_SHAPE, "--burst-rate=1000000"),
    "one-log-large-commits": build_measurement(*ENGINE_SHAPE, *LARGE_COMMIT_ARGUMENTS, profile="reference",
                                               rate=195),
    "one-log-catch-up": measure_catch_up,
}
