"""One client cannot take the writers or the bandwidth that another needs."""

from cases.fairness import measure_excess_writers, measure_heavy_client, measure_leaked_writers
from measurements import MeasurementOptions

# No heartbeat times out on a busy machine.
SETTINGS = ["log_budget=256MiB", "failure_timeout=10s"]


def test_client_with_too_many_writers_is_refused_and_named_while_an_engine_commits():
    metrics = measure_excess_writers(MeasurementOptions(rate=2000, seconds=4, settings=SETTINGS))
    assert metrics["refused"] == metrics["unknown"] == 0
    assert metrics["other_overloaded"] > 0 and metrics["named"]


def test_client_with_leaked_writers_is_named_while_an_engine_commits():
    metrics = measure_leaked_writers(MeasurementOptions(rate=2000, seconds=2, settings=SETTINGS))
    assert metrics["refused"] == metrics["unknown"] == 0
    assert metrics["named"]


def test_light_client_commits_beside_a_heavy_one_with_many_writers():
    metrics = measure_heavy_client(MeasurementOptions(scale=0.2, seconds=7, settings=SETTINGS))
    assert metrics["refused"] == metrics["unknown"] == 0
    assert metrics["other_overloaded"] > 0
