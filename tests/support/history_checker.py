"""Checks a client history against the rules of docs/guarantees.md.

Digests identify commits, so an altered commit is reported as `lost` and `never_submitted`.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import chain, pairwise
from typing import Any, TypeVar

from client_history import Checkpoint, EndQuery, Event, Read, Resolution, Submission, TrimmedRead, Violation

# Allows for a machine that runs other tests.
TIMEOUT_TOLERANCE_SECONDS = 5

EventType = TypeVar("EventType")


class HistoryChecker:
    def __init__(self, events: Sequence[Event], has_archive: bool = False):
        self._events_by_type: dict[type, list[Any]] = defaultdict(list)
        for event in events:
            self._events_by_type[type(event)].append(event)
        self._has_archive = has_archive
        self._log: list[int] = []  # The digest of each lsn, at index lsn - 1.
        for read in sorted(self._select_events(Read), key=lambda read: read.first_lsn):
            if read.first_lsn <= len(self._log) + 1:
                self._log += read.digests[len(self._log) + 1 - read.first_lsn:]
        self._lsn_by_digest = {digest: lsn for lsn, digest in enumerate(self._log, 1)}
        self._observation_times = self._compute_observation_times()

    def list_violations(self) -> list[Violation]:
        return [*self._select_events(Violation), *self._check_log(), *self._check_outcomes(),
                *self._check_writers(), *self._check_end_queries(), *self._check_reads()]

    def _select_events(self, event_type: type[EventType]) -> list[EventType]:
        return self._events_by_type[event_type]

    def _compute_observation_times(self) -> list[float]:
        """Returns, at the index of each lsn, when a client first learned of that lsn or a higher one."""
        observations = chain(
            ((read.first_lsn + len(read.digests) - 1, read.end_time) for read in self._select_events(Read)),
            ((query.lsn, query.end_time) for query in self._select_events(EndQuery)),
            ((submission.outcome, submission.end_time) for submission in self._select_events(Submission)),
            ((resolution.outcome, resolution.end_time) for resolution in self._select_events(Resolution)))
        times = [math.inf] * (len(self._log) + 2)
        for lsn, end_time in observations:
            if isinstance(lsn, int) and lsn <= len(self._log):
                times[lsn] = min(times[lsn], end_time)
        for lsn in reversed(range(len(self._log))):
            times[lsn] = min(times[lsn], times[lsn + 1])
        return times

    def _check_log(self) -> Iterator[Violation]:
        for digest, count in Counter(self._log).items():
            if count > 1:
                yield Violation("duplicated", f"lsn={self._lsn_by_digest[digest]}")
        submitted_digests = {submission.digest for submission in self._select_events(Submission)}
        for digest in self._lsn_by_digest.keys() - submitted_digests:
            yield Violation("never_submitted", f"lsn={self._lsn_by_digest[digest]}")

    def _check_outcomes(self) -> Iterator[Violation]:
        resolutions = {event.digest: event.outcome for event in self._select_events(Resolution)}
        for submission in self._select_events(Submission):
            lsn = self._lsn_by_digest.get(submission.digest)
            if submission.end_time - submission.start_time > submission.timeout + TIMEOUT_TOLERANCE_SECONDS:
                yield Violation("late_outcome", submission)
            if lsn and self._observation_times[lsn] < submission.start_time:
                yield Violation("reordered", submission)
            outcome = resolutions.get(submission.digest, submission.outcome)
            if outcome is None:
                yield Violation("outcome_count", submission)
            elif isinstance(outcome, int) and outcome != lsn:
                yield Violation("lost", submission)
            elif outcome == "refused" and lsn:
                yield Violation("refused_yet_present", submission)
            elif outcome == "unknown":
                yield Violation("unresolved", submission)

    def _check_writers(self) -> Iterator[Violation]:
        lsns_by_writer = defaultdict(list)
        for submission in self._select_events(Submission):
            lsns_by_writer[submission.writer].append(self._lsn_by_digest.get(submission.digest))
        for writer, lsns in lsns_by_writer.items():
            for lsn, next_lsn in pairwise(filter(None, lsns)):
                if next_lsn < lsn:
                    yield Violation("reordered", f"{writer=} {lsn=} {next_lsn=}")
        starts = [query for query in self._select_events(EndQuery) if query.named_writer]
        for start, fence_lsn in zip(starts, [*(start.lsn for start in starts[1:]), len(self._log)]):
            lsns = lsns_by_writer[start.named_writer]
            if any(next_lsn and not lsn for lsn, next_lsn in pairwise(lsns)):
                yield Violation("missing_predecessor", start)
            if not all(start.lsn < lsn <= fence_lsn for lsn in lsns if lsn):
                yield Violation("late_commit", start)

    def _check_end_queries(self) -> Iterator[Violation]:
        for query in self._select_events(EndQuery):
            if query.lsn > len(self._log):
                yield Violation("lost", query)
            elif self._observation_times[query.lsn + 1] < query.start_time:
                yield Violation("stale_end", query)

    def _check_reads(self) -> Iterator[Violation]:
        for read in self._select_events(Read):
            last_lsn = read.first_lsn + len(read.digests) - 1
            if read.digests != self._log[read.first_lsn - 1:last_lsn]:
                yield Violation("readers_disagree", f"first_lsn={read.first_lsn} {last_lsn=}")
        checkpoints = [] if self._has_archive else self._select_events(Checkpoint)
        for trimmed_read in self._select_events(TrimmedRead):
            if not any(checkpoint.lsn >= trimmed_read.lsn and checkpoint.start_time <= trimmed_read.end_time
                       for checkpoint in checkpoints):
                yield Violation("trimmed_early", trimmed_read)
