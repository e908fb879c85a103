"""One process of each binding against the same load generator in C++, on the reference profile.

A generator takes CONFIG LOG_COUNT RATE COMMIT_COUNT. It submits commits of five 150-byte records at even
intervals, to the logs in turn, and then reads and verifies each log. It prints four values in seconds: the
time of the commits, their p50 and p99 from the scheduled times, and the time of the reads. The percentiles
omit the first quarter, in which a JVM compiles the code.
"""

import tempfile
import time
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from binding_programs import build_go_program, get_java_command
from cases.clients import COMMIT_COUNT, generate_records, verify_items
from deployment import BUILD_DIRECTORY, TIMEOUT_SECONDS, Deployment
from many_logs import create_logs, list_logs
from measurements import Case, MeasurementOptions, Metrics, run_program, start_reference_cluster

LOAD_SECONDS = 8
RUN_COUNT = 3
MANY_LOG_COUNT = 100
DELETION_THREAD_COUNT = 16
NODE_BUDGET_BYTES = 4 * 10**9


def run_generator(deployment: Deployment, command: list[str], log_count: int, rate: int,
                  commit_count: int, budget: str) -> list[float]:
    """Creates the logs, and deletes them afterwards."""
    names = [f"log-{index + 1}" for index in range(log_count)]
    create_logs(deployment, f"--budget={budget}", *names)
    output = run_program(*command, deployment.config_path, *map(str, (log_count, rate, commit_count)))
    logs = list_logs(deployment)
    with ThreadPoolExecutor(DELETION_THREAD_COUNT) as executor:
        list(executor.map(lambda name: deployment.run_command(
            "log", "delete", name, f"--log-id={logs[name]['log_id']}", "--discard-commits"), names))
    return list(map(float, output.split()))


def measure_binding(options: MeasurementOptions, languages: Sequence[str], log_count: int) -> Metrics:
    """Alternates C++ and `languages` on one cluster. `--scale` also scales the number of logs."""
    log_count = options.scale_value(log_count)
    rate = options.get_rate()
    commit_count = rate * options.get_seconds(LOAD_SECONDS) // log_count * log_count
    budget = f"{max(options.scale_value(NODE_BUDGET_BYTES), 2**28)}B"
    samples: dict[str, list[float]] = defaultdict(list)
    with (tempfile.TemporaryDirectory() as directory,
          start_reference_cluster(options, "256MiB", [f"--set=node_budget={budget}"]) as deployment):
        commands = {"cpp": [str(BUILD_DIRECTORY / "bin/binding-load")]}
        for language in languages:
            commands[language] = (build_go_program("./internal/load", Path(directory, "load"))
                                  if language == "go" else get_java_command("LoadGenerator"))
        # The volumes grow during this run, which varies its p99 by more than the clients differ.
        run_generator(deployment, commands["cpp"], log_count, rate, commit_count, budget)
        for name in [*commands] * options.scale_value(RUN_COUNT):
            commit_seconds, p50, p99, read_seconds = run_generator(
                deployment, commands[name], log_count, rate, commit_count, budget)
            for metric, value in (("k/s", commit_count / commit_seconds / 1000), ("p50", p50 * 1000),
                                  ("p99", p99 * 1000), ("read_k/s", commit_count / read_seconds / 1000)):
                samples[f"{name}_{metric}"].append(value)
    return dict(samples)


def measure_python(options: MeasurementOptions) -> Metrics:
    """Python cannot offer the same rate, so it commits as fast as it can."""
    import rwal  # Loads RWAL_LIBRARY.

    commit_count = options.scale_value(COMMIT_COUNT)
    commits = [list(map(str.encode, generate_records(index))) for index in range(commit_count)]
    with (start_reference_cluster(options, "1GB") as deployment,
          rwal.Client.connect(rwal.ClientOptions(config_path=deployment.config_path)) as client,
          client.open_writer() as writer, client.open_reader(to_lsn=commit_count) as reader):
        start_time = time.monotonic()
        outcomes = writer.commit_all(commits, TIMEOUT_SECONDS)
        verify_items(outcomes, map(rwal.Confirmed, range(1, commit_count + 1)))
        read_time = time.monotonic()
        verify_items((commit.records for commit in reader), commits)
        return {"k/s": commit_count / (read_time - start_time) / 1000,
                "read_k/s": commit_count / (time.monotonic() - read_time) / 1000}


CASES: dict[str, Case] = {
    f"binding-{language}": {"one-log": partial(measure_binding, languages=[language], log_count=1),
                            "100-logs": partial(measure_binding, languages=[language],
                                                log_count=MANY_LOG_COUNT)}
    for language in ("java", "go")}
CASES["binding-python"] = measure_python
