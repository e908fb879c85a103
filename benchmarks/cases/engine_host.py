"""The engine host: a takeover beside a lagging instance, and commit rates of waiting threads."""

import json
import statistics
import time
from contextlib import nullcontext

from balance_engine import BalanceInstance, check_history, read_changes, read_events, run_other_writer
from deployment import BUILD_DIRECTORY, wait_until
from measurements import (Case, MeasurementOptions, Metrics, run_program, start_reference_cluster,
                          start_separate_cluster, summarize_load)

LAG_SECONDS = 6
LAGGING_APPLY_DELAY_US = 2000
OTHER_WRITER_RATE = 1000


def measure_takeover_trial(options: MeasurementOptions) -> tuple[float, bool]:
    """Returns the time in ms from the kill to the takeover, and whether the lagging instance made it."""
    with start_reference_cluster(options, "256MiB") as deployment:
        active = BalanceInstance(deployment, "active")
        active.wait_for_events("confirmed")
        lagging = BalanceInstance(deployment, "lagging", apply_delay_us=LAGGING_APPLY_DELAY_US)
        current = BalanceInstance(deployment, "current")
        for follower in lagging, current:
            follower.wait_for_events("following")
        backlog_count = options.get_seconds(LAG_SECONDS) * 1_000_000 // LAGGING_APPLY_DELAY_US
        wait_until(lambda: len(active.list_events("state")) - len(lagging.list_events("state"))
                   > backlog_count)
        if lagging.list_events("active") or current.list_events("active"):
            raise RuntimeError("a follower took over before the fault")
        kill_time_ns = time.monotonic_ns()
        active.kill_process()
        wait_until(lambda: lagging.list_events("active") or current.list_events("active"))
        active_time_ns, is_lagging = min((int(event[1]), follower is lagging)
                                         for follower in (lagging, current)
                                         for event in follower.list_events("active"))
        return (active_time_ns - kill_time_ns) / 1e6, is_lagging


def measure_takeover(options: MeasurementOptions) -> Metrics:
    gaps, lagging_takeovers = zip(*(measure_takeover_trial(options) for _ in range(options.trial_count)))
    return {"gap": (statistics.median(gaps), max(gaps)), "lagging_takeovers": sum(lagging_takeovers)}


def measure_thread_rate(options: MeasurementOptions, other_rate: int) -> float:
    with start_reference_cluster(options, "256MiB") as deployment:
        deployment.run_command("checkpoint", "--consumer=checker", "--lsn=0")
        instance = BalanceInstance(deployment, "a", thread_count=1, commit_prefix="")
        instance.wait_for_events("confirmed")
        with run_other_writer(deployment, other_rate) if other_rate else nullcontext():
            start_time, start_count = time.monotonic(), len(instance.list_events("confirmed"))
            time.sleep(options.get_seconds(5))
            instance.kill_process()
            elapsed_seconds = time.monotonic() - start_time
        check_history(read_changes(deployment), read_events(deployment))
        return (len(instance.list_events("confirmed")) - start_count) / elapsed_seconds


def measure_shared_log(options: MeasurementOptions) -> Metrics:
    """Alternates three runs without and with the other writer. The rates are commits per second."""
    other_rate = options.get_rate(OTHER_WRITER_RATE)
    runs = [(measure_thread_rate(options, 0), measure_thread_rate(options, other_rate)) for _ in range(3)]
    percentages = [100 * shared / alone for alone, shared in runs]
    return {"alone": [run[0] for run in runs], "shared": [run[1] for run in runs],
            "rate%": (statistics.median(percentages), min(percentages))}


def measure_waiting_threads(options: MeasurementOptions) -> Metrics:
    with start_separate_cluster(options) as deployment:
        return summarize_load(json.loads(run_program(
            BUILD_DIRECTORY / "bin/commit-threads", deployment.config_path,
            str(options.writer_count or options.scale_value(512)), f"{options.get_seconds(20)}s")))


CASES: dict[str, Case] = {"engine-lagging-follower": measure_takeover,
                          "engine-other-writer": measure_shared_log,
                          "engine-threads": measure_waiting_threads}
