"""Runs each selected case once on its own local cluster, and prints one line per measurement.

Times are in ms. k/s is thousands of confirmed commits per second, cpu is CPU seconds of the primary and the
standby per million commits, and A/B is the median and the worst of several trials. The exit status is 1 if
a measurement fails. RWAL_BUILD_DIRECTORY selects another build.
"""

import argparse
import fnmatch
import json
import math
import os
import queue
import sys
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import fields, replace
from pathlib import Path

from cases import load_cases
from deployment import PORT_COUNT
from measurements import Measurement, MeasurementOptions, Metrics, format_metrics

# Leaves room for the additional clusters that a case starts.
JOB_PORT_COUNT = 5 * PORT_COUNT


def require_positive(parse: Callable[[str], float]) -> Callable[[str], float]:
    def parse_positive_number(text: str) -> float:
        if not 0 < (value := parse(text)) < math.inf:
            raise argparse.ArgumentTypeError(f"{text} is not above 0 and finite")
        return value

    return parse_positive_number


def parse_arguments(case_names: list[str]) -> argparse.Namespace:
    """The result has each field of MeasurementOptions, and `names`, the selected cases."""
    parser = argparse.ArgumentParser(prog="benchmarks/run", description=__doc__)
    parse_count = require_positive(int)
    add_argument = parser.add_argument
    add_argument("patterns", nargs="+", metavar="PATTERN", help=f"globs that match: {' '.join(case_names)}")
    add_argument("--rate", type=parse_count, help="commits per second, instead of the case's own rate")
    add_argument("--duration", type=require_positive(lambda text: int(text.removesuffix("s"))),
                 dest="seconds", help="seconds of load, instead of the case's own duration")
    add_argument("--scale", type=require_positive(float),
                 help="factor for the case's own rates, durations and counts; labels do not change")
    add_argument("--trials", type=parse_count, dest="trial_count", help="of a short fault (%(default)s)")
    add_argument("--tls", action="store_true", dest="uses_tls", help="use mutual TLS")
    add_argument("--writers", type=parse_count, dest="writer_count", help="as for `rwal bench`")
    add_argument("--connections", type=parse_count, dest="connection_count", help="as for `rwal bench`")
    add_argument("--set", action="append", dest="settings", metavar="KEY=VALUE", help="a cluster setting")
    add_argument("--jobs", type=parse_count, default=1, help="parallel measurements, on disjoint CPUs")
    add_argument("--json-output", type=Path, metavar="FILE", help="gets {case: {label: metrics}}")
    add_argument("--archive-parent-directory", type=Path, metavar="DIRECTORY",
                 help="needs 20 GB per archive (%(default)s)")
    add_argument("--store-cpus", metavar="LIST", help="runs the S3 store on these CPUs, as for `taskset -c`")
    add_argument("--peers", type=Path, dest="peer_directory", help="contains the peers' run.sh")
    add_argument("--peer-install-directory", type=Path, metavar="DIRECTORY",
                 help="run.sh installs the peers there (%(default)s)")
    parser.set_defaults(**vars(MeasurementOptions()))
    arguments = parser.parse_args()
    if arguments.jobs > (cpu_count := len(os.sched_getaffinity(0))):
        parser.error(f"--jobs {arguments.jobs} exceeds cpu_count={cpu_count}")
    arguments.names = {}
    for pattern in arguments.patterns:
        if not (names := fnmatch.filter(case_names, pattern)):
            parser.error(f"no case matches pattern={pattern}")
        arguments.names |= dict.fromkeys(names)
    return arguments


def run_measurements(
    measurements: list[Measurement], options: MeasurementOptions, job_count: int
) -> Iterator[Metrics | None]:
    """Yields the results in order. A failed measurement yields None."""
    def run_job(measure: Measurement) -> Metrics | None:
        job_index = idle_job_indexes.get()
        # This sets the affinity of the calling thread, and its child processes inherit it.
        os.sched_setaffinity(0, cpus[job_index * cpus_per_job:(job_index + 1) * cpus_per_job])
        try:
            return measure(replace(options, base_port=options.base_port + JOB_PORT_COUNT * job_index))
        except Exception:
            traceback.print_exc()
            return None
        finally:
            idle_job_indexes.put(job_index)

    cpus = sorted(os.sched_getaffinity(0))
    cpus_per_job = len(cpus) // job_count
    idle_job_indexes: queue.SimpleQueue[int] = queue.SimpleQueue()
    for index in range(job_count):
        idle_job_indexes.put(index)
    with ThreadPoolExecutor(job_count) as executor:
        # On the main thread, SIGINT ends the current measurement and stops its cluster.
        yield from map(run_job, measurements) if job_count == 1 else executor.map(run_job, measurements)


def main() -> int:
    cases = load_cases()
    arguments = parse_arguments(list(cases))
    options = MeasurementOptions(*(getattr(arguments, field.name) for field in fields(MeasurementOptions)))
    selected = {(name, label): measure for name in arguments.names for label, measure in cases[name].items()}
    results: dict[str, dict[str, Metrics]] = {}
    exit_status = 0
    all_metrics = run_measurements(list(selected.values()), options, arguments.jobs)
    for metrics, (name, label) in zip(all_metrics, selected):
        title = f"{name} {label}".rstrip()
        if metrics is None:
            print(title, "FAILED", flush=True)
            exit_status = 1
            continue
        print(title, *format_metrics(metrics), flush=True)
        results.setdefault(name, {})[label] = metrics
        if arguments.json_output:
            arguments.json_output.write_text(json.dumps(results) + "\n")
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
