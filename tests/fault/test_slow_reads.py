from cases.slow_reads import measure_slow_commit, measure_slow_read
from measurements import MeasurementOptions


def test_read_over_a_slow_link_prints_the_range_and_transfers_little_else():
    assert measure_slow_read(MeasurementOptions(), megabits_per_second=1)["bytes_ratio"] < 1.5


def test_commit_that_takes_longer_to_send_than_the_receive_timeout_is_sent_once():
    assert measure_slow_commit(MeasurementOptions())["bytes_ratio"] < 1.5
