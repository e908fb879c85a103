"""Each rule of the answer checker fails for one wrong answer in a correct history."""

import pytest

from answer_checker import check_answers
from answer_history import compute_digest


def create_event(kind, time, **fields):
    return {"kind": kind, "log": "main", "client": "test", "start": time, "end": time + 0.5, **fields}


def create_commit(time, value, outcome, lsn=None, kind="commit", **fields):
    return create_event(kind, time, value=value, outcome=outcome, lsn=lsn, **fields)


def create_status(time, **fields):
    defaults = {"commit_lsn": 0, "archived_lsn": 0, "writable": True, "can_fail_over": True}
    return create_event("status", time, **defaults | fields)


def create_state(*values):
    digest = compute_digest(enumerate(values, 1))
    return create_event("state", 15, first_lsn=1, lsn=len(values), digest=digest)


def create_time_read(from_time_ns, to_time_ns, *entries):
    return create_event("read", 19, entries=entries, from_time=f"1970-01-01T00:00:00.{from_time_ns:09}Z",
                        to_time=f"1970-01-01T00:00:00.{to_time_ns:09}Z")


def list_violated_rules(*events, keeps="archived"):
    """Branch a has the values 11, 12 and 13. Branch b continues after lsn 2 with 23 and 24."""
    history = [
        create_event("branch", 0, log_id="a"),
        create_event("branch", 0, log_id="x", log="bonus"),
        *(create_commit(lsn, 10 + lsn, "confirmed", lsn, log_id="a") for lsn in (1, 2, 3)),
        create_status(4, commit_lsn=3, archived_lsn=2, has_committed=True, has_failed_over=True),
        create_event("checkpoint", 5, consumer="audit", lsn=2),
        create_event("consumers", 6, positions={"audit": 2}),
        create_event("branch", 10, log_id="b", parent="a", fork_lsn=2, keeps=keeps),
        create_commit(11, 23, "confirmed", 3),
        create_commit(12, 24, "unknown", predecessor=23, start_lsn=2),
        create_commit(13, 25, "refused"),
        create_event("log_mismatch", 14, lsn=3, position_log_id="a"),
        create_state(11, 12, 23, 24),
        create_event("read", 16, entries=[(1, 11, 100), (2, 12, 200), (3, 23, 200), (4, 24, None)],
                     is_final=True),
        create_event("expiry", 17, lsn=1, before_time_ns=150, consumer_lsns=[2]),
        create_event("trimmed", 18, lsn=1),
        create_event("override", 19, first_lsn=3, lsn=3),
        create_event("trimmed", 19, lsn=3),
        create_time_read(200, 200, (2, 12, 200), (3, 23, 200)),
        create_time_read(101, 198),
        create_event("discovery", 19, address="a:1", active_address="a:1"),
        create_event("failover", 19, takeover_ids=["1", "1"]),
        create_event("wallet", 19, operation_count=9, violating_players=[]),
        create_event("command", 19, exit_status=1, must_succeed=None)]
    return [violation["rule"] for violation in check_answers([*history, *events])["violations"]]


def test_accepts_a_history_with_a_fork():
    assert list_violated_rules() == list_violated_rules(keeps=2) == []


@pytest.mark.parametrize("keeps", ["confirmed", 1, 3])
def test_rejects_a_fork_that_does_not_keep_what_it_must(keeps):
    assert list_violated_rules(keeps=keeps) == ["false_bound"]


@pytest.mark.parametrize(("time_seconds", "uncertain_lsn", "expected_rules"), [
    (100.1, 2, []), (102.4, 2, []), (99.9, 2, ["wrong_time"]), (102.6, 2, ["wrong_time"]), (50, 1, [])])
def test_commit_time_is_within_one_second_unless_uncertain(time_seconds, uncertain_lsn, expected_rules):
    report = check_answers([
        create_event("branch", 0, log_id="a"),
        create_event("clock", 0.5, unix_time=101),
        create_commit(1, 11, "confirmed", 1),
        create_event("read", 2, entries=[(1, 11, int(time_seconds * 1e9))]),
        create_event("uncertain_period", 3, first_lsn=uncertain_lsn, lsn=uncertain_lsn)])
    assert [violation["rule"] for violation in report["violations"]] == expected_rules


@pytest.mark.parametrize(("rule", "event"), [
    ("lost", create_commit(20, 99, "confirmed", 5)),
    ("lost", create_event("read", 20, entries=[(3, 99, None)])),
    ("lost", create_status(20, commit_lsn=5)),
    ("false_bound", create_event("read", 20, entries=[(2, 99, None)])),
    ("false_bound", create_status(7, archived_lsn=3)),
    ("two_histories", create_commit(20, 14, "confirmed", 4, log_id="a")),
    ("wrong_log", create_event("end", 20, lsn=0, log_id="x")),
    ("wrong_log", create_commit(20, 24, "unknown", log="bonus")),
    ("duplicated", create_event("read", 7, entries=[(4, 11, None)])),
    ("reordered", create_commit(20, 24, "confirmed", 4)),
    ("reordered", create_commit(20, 23, "unknown", predecessor=24)),
    ("refused_yet_present", create_commit(20, 13, "refused", kind="resolution")),
    ("missing_predecessor", create_commit(20, 24, "unknown", predecessor=25, start_lsn=2)),
    ("reader_error", create_event("read", 20, entries=[(1, 11, None), (3, 23, None)])),
    ("reader_error", create_event("read", 20, entries=[(2, 12, None)], from_lsn=1)),
    ("reader_error", create_event("read", 20, entries=[(2, 12, None)], to_lsn=3)),
    ("wrong_time", create_event("read", 20, entries=[(2, 12, 201)])),
    ("wrong_time", create_event("read", 20, entries=[(4, 24, 199)])),
    ("wrong_period", create_time_read(200, 200, (2, 12, 200))),
    ("wrong_period", create_time_read(200, 200, (3, 23, 200))),
    ("wrong_period", create_time_read(101, 199, (1, 11, 100))),
    ("wrong_period", create_time_read(100, 100)),
    ("stale_instance", create_event("discovery", 20, address=None, active_address="a:1")),
    ("spurious_takeover", create_event("failover", 20, takeover_ids=["1", "2"])),
    ("not_linearizable", create_event("wallet", 20, operation_count=9, violating_players=[0])),
    ("wrong_state", create_state(11, 12, 13, 24)),
    ("false_mismatch", create_event("log_mismatch", 20, lsn=2, position_log_id="a")),
    ("stale_end", create_event("end", 20, lsn=3)),
    ("trimmed_early", create_event("trimmed", 20, lsn=2)),
    ("trimmed_early", create_event("trimmed", 20, lsn=4)),
    ("trimmed_early", create_event("trimmed", 15, lsn=1)),
    ("trimmed_early", create_event("expiry", 20, lsn=2, before_time_ns=150, consumer_lsns=[])),
    ("trimmed_early", create_event("expiry", 20, lsn=3, before_time_ns=250, consumer_lsns=[2])),
    ("lost_change", create_event("consumers", 7, positions={})),
    ("false_writable", create_status(20, has_committed=False)),
    ("false_can_fail_over", create_status(20, has_failed_over=False)),
    ("wrong_exit_status", create_event("command", 20, exit_status=0, must_succeed=False)),
    ("wrong_exit_status", create_event("command", 20, exit_status=1, must_succeed=True)),
    ("wrong_exit_status", create_event("command", 20, exit_status=-6, must_succeed=None)),
])
def test_rejects_a_wrong_answer(rule, event):
    assert list_violated_rules(event) == [rule]
