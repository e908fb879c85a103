"""Each test changes a valid history so that it violates one rule."""

import pytest

from client_history import Checkpoint, EndQuery, Read, Resolution, Submission, TrimmedRead, Violation
from history_checker import HistoryChecker


def list_violated_rules(*events, log=(10, 20), first_outcome=1, has_archive=False, **changes):
    """The history has the digests 10 and 20, submitted at time 1. `changes` apply to the second commit."""
    first = Submission("engine", 10, start_time=1, timeout=3, end_time=2, outcome=first_outcome)
    second = Submission(**{**vars(first), "digest": 20, "outcome": 2, **changes})
    checker = HistoryChecker([first, second, Read(1, list(log), end_time=5), *events], has_archive)
    return sorted({violation.rule for violation in checker.list_violations()})


@pytest.mark.parametrize("events, changes", [
    ([Read(2, [20], 6), EndQuery(0, 0, 0.5, "engine"), EndQuery(1, 1.5, 3), EndQuery(2, 3, 4, "next")], {}),
    ([], dict(outcome="refused", log=[10], end_time=9)),
    ([Resolution(20, 3, 2)], dict(outcome="unknown")),
    ([Checkpoint(1, 6), TrimmedRead(1, 7)], {}),
])
def test_accepts_valid_history(events, changes):
    assert list_violated_rules(*events, **changes) == []


INVALID_HISTORIES = {
    "lost": ("lost", [], dict(log=[10])),
    "lost after its resolution": ("lost", [Resolution(20, 3, 2)], dict(outcome="unknown", log=[10])),
    "lsn confirmed twice": ("lost", [], dict(outcome=1)),
    "end beyond the log": ("lost", [EndQuery(3, 3, 4)], {}),
    "duplicated": ("duplicated", [], dict(log=[10, 20, 20], outcome=3)),
    "reordered within a writer": ("reordered", [], dict(log=[20, 10], first_outcome=2, outcome=1)),
    "reordered in real time": (
        "reordered", [], dict(log=[20, 10], first_outcome=2, outcome=1, writer="other",
                              start_time=3, end_time=4)),
    "late": ("late_outcome", [], dict(end_time=9.1)),
    "refused yet present": ("refused_yet_present", [], dict(outcome="refused")),
    "resolved as refused": ("refused_yet_present", [Resolution(20, 3, "refused")], dict(outcome="unknown")),
    "diverging readers": ("readers_disagree", [Read(2, [21], 6)], {}),
    "gap between reads": ("readers_disagree", [Read(4, [40], 6)], {}),
    "foreign commit": ("never_submitted", [], dict(log=[10, 20, 30])),
    "no outcome": ("outcome_count", [], dict(outcome=None)),
    "no resolution": ("unresolved", [], dict(outcome="unknown")),
    "resolved as unknown": ("unresolved", [Resolution(20, 3, "unknown")], dict(outcome="unknown")),
    "stale end": ("stale_end", [EndQuery(1, 3, 4)], {}),
    "missing predecessor": ("missing_predecessor", [EndQuery(0, 0, 0.5, "engine")],
                            dict(log=[20], first_outcome="refused", outcome=1)),
    "commit after the fence": ("late_commit", [EndQuery(0, 0, 0.5, "engine"), EndQuery(1, 1, 2, "next")], {}),
    "trimmed above the checkpoint": ("trimmed_early", [Checkpoint(1, 6), TrimmedRead(2, 7)], {}),
    "trimmed before the checkpoint": ("trimmed_early", [TrimmedRead(1, 6), Checkpoint(1, 7)], {}),
    "trimmed with an archive": (
        "trimmed_early", [Checkpoint(1, 6), TrimmedRead(1, 7)], dict(has_archive=True)),
    "found by the recorder": ("fenced_success", [Violation("fenced_success", "reset")], {}),
}


@pytest.mark.parametrize("expected_rule, events, changes", INVALID_HISTORIES.values(), ids=INVALID_HISTORIES)
def test_rejects_invalid_history(expected_rule, events, changes):
    assert list_violated_rules(*events, **changes) == [expected_rule]


def test_rejects_altered_commit():
    assert list_violated_rules(log=[10, 21]) == ["lost", "never_submitted"]
