"""Measures the effect of faults on a local cluster under verified load, on the reference profile.

Prints one line per scenario, with the median and the worst value of its trials. Times are in milliseconds.
The exit status is 1 if a scenario does not complete or a commit fails verification.
"""

import argparse
import fnmatch
import os
import queue
import sys
import traceback
from concurrent.futures import ThreadPoolExecutor
from statistics import median

from deployment import BASE_PORT, PORT_COUNT
from scenario_run import RunOptions, ScenarioResult, run_scenario
from scenarios import Scenario, build_scenarios


def parse_arguments() -> tuple[dict[str, Scenario], RunOptions, int]:
    """Returns the selected scenarios, the options of each run and the number of parallel runs."""
    parser = argparse.ArgumentParser(prog="benchmarks/run", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("patterns", nargs="*", default=["*"], metavar="PATTERN",
                        help=f"glob patterns that select from: {' '.join(build_scenarios(rate=1))}")
    parser.add_argument("--rate", type=int, default=250_000, help="commits per second")
    parser.add_argument("--trials", type=int, default=10, help="trials of each short scenario")
    parser.add_argument("--jobs", type=int, default=1, help="parallel scenarios, on disjoint sets of CPUs")
    parser.add_argument("--time-scale", type=float, default=1, help="factor for durations of long scenarios")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a cluster setting")
    parser.add_argument("--archive-parent-directory", default="/var/tmp", help="needs 20 GB per archive")
    arguments = parser.parse_args()
    for name in "rate", "trials", "jobs", "time_scale":
        if not getattr(arguments, name) > 0:
            parser.error(f"--{name.replace('_', '-')} {getattr(arguments, name)} is not above 0")
    if arguments.jobs > (cpu_count := len(os.sched_getaffinity(0))):
        parser.error(f"--jobs {arguments.jobs} exceeds cpu_count={cpu_count}")
    scenarios = build_scenarios(arguments.rate)
    selected = {}
    for pattern in arguments.patterns:
        if not (names := fnmatch.filter(scenarios, pattern)):
            parser.error(f"no scenario matches pattern={pattern}")
        selected.update({name: scenarios[name] for name in names})
    options = RunOptions(arguments.rate, arguments.trials, arguments.time_scale, arguments.set,
                         arguments.archive_parent_directory)
    return selected, options, arguments.jobs


def run_scenarios(
    scenarios: dict[str, Scenario], options: RunOptions, job_count: int
) -> dict[str, ScenarioResult]:
    """Omits the scenarios that fail."""
    def run_job(name: str) -> None:
        job_index = idle_job_indexes.get()
        # This sets the affinity of the calling thread, and its child processes inherit it.
        os.sched_setaffinity(0, cpus[job_index * cpus_per_job:(job_index + 1) * cpus_per_job])
        print(f"running {name}", file=sys.stderr)
        try:
            results[name] = run_scenario(scenarios[name], options, BASE_PORT + PORT_COUNT * job_index)
        except Exception:
            print(f"{name} failed: {traceback.format_exc()}", file=sys.stderr)
        idle_job_indexes.put(job_index)

    results: dict[str, ScenarioResult] = {}
    cpus = sorted(os.sched_getaffinity(0))
    cpus_per_job = len(cpus) // job_count
    idle_job_indexes: queue.SimpleQueue[int] = queue.SimpleQueue()
    for index in range(job_count):
        idle_job_indexes.put(index)
    with ThreadPoolExecutor(job_count) as executor:
        list(executor.map(run_job, sorted(scenarios, key=lambda name: not scenarios[name].is_long)))
    return results


def format_value(value: float) -> str:
    return f"{value:.0f}" if value >= 10 else f"{value:.2g}"


def format_result(scenario: Scenario, result: ScenarioResult) -> str:
    fields = []
    for metric in (*scenario.metrics, *filter(result.run_metrics.get, ("refused", "unknown%"))):
        if metric in result.run_metrics:
            values = [result.run_metrics[metric]]
        else:
            values = [metrics[metric] for metrics in result.trial_metrics]
        summary = [median(values), max(values)] if len(values) > 1 else values
        fields.append(f"{metric}={'/'.join(map(format_value, summary))}")
    return " ".join(fields)


def main() -> int:
    scenarios, options, job_count = parse_arguments()
    results = run_scenarios(scenarios, options, job_count)
    for name, scenario in scenarios.items():
        print(name, format_result(scenario, results[name]) if name in results else "FAILED")
    if results:
        for metric in "resident_mib", "budget%", "outcome":
            value, name = max((result.run_metrics[metric], name) for name, result in results.items())
            print(f"max {metric}={format_value(value)} in {name}")
    return 0 if len(results) == len(scenarios) else 1


if __name__ == "__main__":
    sys.exit(main())
