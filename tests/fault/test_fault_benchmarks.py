import math
import subprocess

import pytest

from deployment import SOURCE_DIRECTORY
from timeline import measure_window

NORMAL_ROW = 1000, 1, 2
GAP_ROW = 0, 0, 250


def measure_rows(*rows):
    """Each of `rows` is the confirmed rate, the gap and the latency of 125 ms after the fault."""
    timeline = [{"start_seconds": index / 8, "confirmed_per_second": rate, "max_confirmation_gap_ms": gap_ms,
                 "latency_ms": {"p99": latency_ms, "max": latency_ms}}
                for index, (rate, gap_ms, latency_ms) in enumerate([NORMAL_ROW] * 8 + list(rows))]
    return measure_window({"start_unix_seconds": 100, "timeline": timeline}, start_time=101, end_time=200)


def test_measures_gap_and_recovery():
    metrics = measure_rows(GAP_ROW, GAP_ROW, (2000, 260, 40), (2000, 1, 5), *[NORMAL_ROW] * 6)
    assert metrics == {"gap": 260, "slowest": 250, "recovery": 250, "p99_ratio": 1, "rate": 1000,
                       "resume": 375}


def test_gap_that_outlasts_the_trial_is_infinite():
    metrics = measure_rows(NORMAL_ROW, *[(0, 0, None)] * 8)
    assert metrics["gap"] == metrics["slowest"] == metrics["recovery"] == math.inf


def test_failover_case_reports_the_phases_of_many_logs():
    output = subprocess.check_output(
        [SOURCE_DIRECTORY / "benchmarks/run", "failover-platform-kill", "--scale=0.004", "--trials=1",
         "--set=log_budget=256MiB", "--set=node_budget=512MiB"], text=True)
    assert output.startswith("failover-platform-kill slowest=")
    assert " activated=" in output


@pytest.mark.parametrize("options", [(), ("--tls", "--writers=8", "--connections=2")])
def test_runner_prints_one_line_per_scenario(options):
    output = subprocess.check_output(
        [SOURCE_DIRECTORY / "benchmarks/run", "kill-primary", "--rate=2000", "--trials=1",
         "--set=log_budget=256MiB", *options], text=True)
    assert [line.split()[0] for line in output.splitlines()] == ["kill-primary"]
    assert output.startswith("kill-primary gap=")
    assert all(f" {metric}=" in output for metric in ("resident_mib", "budget%", "outcome"))
