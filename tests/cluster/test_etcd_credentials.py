from cases.etcd_credentials import measure_expiry_warning, measure_restarted_members, measure_restore
from deployment import TIMEOUT_SECONDS
from measurements import MeasurementOptions


def test_failover_works_after_a_restore_of_etcd_with_authentication():
    assert measure_restore(MeasurementOptions())["failover_s"] < TIMEOUT_SECONDS


def test_failover_needs_no_new_token_after_members_have_restarted():
    assert measure_restarted_members(MeasurementOptions(), has_authentication=True)["denials"] == 0


def test_status_warns_of_the_certificate_of_an_unused_member():
    assert measure_expiry_warning(MeasurementOptions())["warning_s"] < TIMEOUT_SECONDS
