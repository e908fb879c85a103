"""Small runs of the TLS benchmark cases, with timeouts that a busy machine meets."""

from cases.handshakes import measure_failover, measure_switchover
from measurements import MeasurementOptions

OPTIONS = MeasurementOptions(rate=500, seconds=3, scale=0.05,
                             settings=["log_budget=256MiB", "failure_timeout=5s"])


def test_switchover_with_many_connections_refuses_nothing():
    metrics = measure_switchover(OPTIONS, timeout="30s")
    assert metrics["refused"] == metrics["unknown"] == 0


def test_engine_and_fleet_survive_a_killed_primary():
    metrics = measure_failover(OPTIONS, timeout="30s")
    assert metrics["refused"] == metrics["fleet_refused"] == 0
    assert metrics["epochs"] == 1
