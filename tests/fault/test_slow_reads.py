from cases.slow_reads import measure_slow_read
from measurements import MeasurementOptions


def test_read_over_a_slow_link_prints_the_range_and_transfers_little_else():
    assert measure_slow_read(MeasurementOptions(), megabits_per_second=1)["bytes_ratio"] < 1.5
