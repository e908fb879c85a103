"""Measures the figures of docs/performance.md. Runs each case once and prints one line per measurement.

Times are in ms. k/s is thousands of confirmed commits per second, cpu is CPU seconds of the primary and the
standby per million commits, and lag is the tail reader's p99. The exit status is 1 if a measurement fails.
"""

import argparse
import json
import sys
from pathlib import Path

from measurements import MeasurementOptions, Metrics
from performance_cases import CASES

MAX_ERROR_LENGTH = 160


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="benchmarks/performance", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES, metavar="CASE", help=" ".join(CASES))
    parser.add_argument("--peers", type=Path, default=Path(__file__).with_name("peers"), metavar="DIRECTORY",
                        help="contains the peers' run.sh")
    parser.add_argument("--peer-install-directory", type=Path, default="/tmp/peers", metavar="DIRECTORY",
                        help="run.sh installs the peers there")
    parser.add_argument("--json-output", type=Path, metavar="FILE", help="gets {case: {label: metrics}}")
    parser.add_argument("--scale", type=float, default=1,
                        help="factor for rates, durations and the log count in a smoke test; not for labels")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a cluster setting")
    arguments = parser.parse_args()
    if not arguments.scale > 0:
        parser.error(f"--scale {arguments.scale} is not above 0")
    return arguments


def format_metric(value: float | list[float]) -> str:
    if isinstance(value, list):
        return ",".join(map(format_metric, value))
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def main() -> int:
    arguments = parse_arguments()
    options = MeasurementOptions(arguments.peers.resolve(), arguments.peer_install_directory,
                                 arguments.scale, arguments.set)
    results: dict[str, dict[str, Metrics]] = {}
    exit_status = 0
    for case in arguments.cases:
        for label, measure in CASES[case].items():
            try:
                metrics = measure(options)
                results.setdefault(case, {})[label] = metrics
                line = " ".join(f"{name}={format_metric(value)}" for name, value in metrics.items())
            except Exception as error:
                line = f"FAILED {type(error).__name__}: " + " ".join(str(error).split())[-MAX_ERROR_LENGTH:]
                exit_status = 1
            print(case, label, line, flush=True)
            if arguments.json_output:
                arguments.json_output.write_text(json.dumps(results) + "\n")
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
