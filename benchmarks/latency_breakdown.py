"""Joins the trace files of a client, a primary and a standby into the stages of each sampled commit."""

import contextlib
import struct
from bisect import bisect_left
from enum import IntEnum, auto
from itertools import pairwise, takewhile
from pathlib import Path
from statistics import fmean

# The slowest share of the sampled commits that each column averages.
COLUMNS = {"all": 1.0, "slowest_1%": 0.01, "slowest_0.1%": 0.001}
STAGES = ("submission", "client_to_primary", "sequencing", "primary_to_standby", "flush_wait", "flush",
          "flush_to_ack", "standby_to_primary", "confirmation", "primary_to_client", "callback")


class Point(IntEnum):
    """TracePoint of src/base/trace.h."""
    ARRIVAL = auto()
    CALLBACK = auto()
    COMMIT_SENT = auto()
    COMMIT_RECEIVED = auto()
    CONFIRMATION_SENT = auto()
    CONFIRMATION_RECEIVED = auto()
    BATCH_APPENDED = auto()
    FLUSH_STARTED = auto()
    FLUSH_ENDED = auto()
    ACK_SENT = auto()
    ACK_RECEIVED = auto()


class Trace:
    """The events of one process, as (key, time_ns, value) for each point."""

    def __init__(self, path: Path) -> None:
        self.events: dict[int, list[tuple[int, int, int]]] = {point: [] for point in Point}
        for point, time_ns, key, value in takewhile(any, struct.iter_unpack("QqQQ", path.read_bytes())):
            self.events[point].append((key, time_ns, value))
        for events in self.events.values():
            events.sort()

    def find_time(self, point: Point, key: int) -> int:
        """Returns the time of the first event whose key is at least `key`, or raises IndexError."""
        return self.events[point][bisect_left(self.events[point], (key,))][1]

    def get_time(self, point: Point, key: int) -> int:
        """Returns the time of the first event with exactly `key`, or raises LookupError."""
        found_key, time_ns, _ = self.events[point][bisect_left(self.events[point], (key,))]
        if found_key != key:
            raise KeyError(key)
        return time_ns


def list_stage_durations(client: Trace, primary: Trace, standby: Trace, key: int, lsn: int) -> list[int]:
    """Follows the member whose flush the commit waited for. If that is the primary, the hops take no time."""
    appended, started, ended = (primary.find_time(point, lsn) for point in
                                (Point.BATCH_APPENDED, Point.FLUSH_STARTED, Point.FLUSH_ENDED))
    local_path = [appended, started, ended, ended, ended]
    remote_path = [standby.find_time(point, lsn) for point in
                   (Point.BATCH_APPENDED, Point.FLUSH_STARTED, Point.FLUSH_ENDED, Point.ACK_SENT)]
    remote_path.append(primary.find_time(Point.ACK_RECEIVED, lsn))
    times = [client.get_time(Point.ARRIVAL, lsn), client.get_time(Point.COMMIT_SENT, key),
             primary.get_time(Point.COMMIT_RECEIVED, key), appended,
             *max(local_path, remote_path, key=lambda path: path[-1]),
             primary.get_time(Point.CONFIRMATION_SENT, key),
             client.get_time(Point.CONFIRMATION_RECEIVED, key), client.get_time(Point.CALLBACK, lsn)]
    return [end - start for start, end in pairwise(times)]


def compute_breakdown(client_path: Path, primary_path: Path, standby_path: Path) -> dict[str, dict[str, int]]:
    """Returns the mean microseconds of each stage for each of COLUMNS, or raises ValueError."""
    client, primary, standby = map(Trace, (client_path, primary_path, standby_path))
    stream_id = standby.events[Point.ACK_SENT][-1][2]
    primary.events[Point.ACK_RECEIVED] = [
        event for event in primary.events[Point.ACK_RECEIVED] if event[2] == stream_id]
    samples = []
    for key, _, lsn in client.events[Point.CONFIRMATION_RECEIVED]:
        # A commit lacks events during the warmup, and after a trace file is full.
        with contextlib.suppress(LookupError):
            samples.append(list_stage_durations(client, primary, standby, key, lsn))
    if not samples:
        raise ValueError("no commit was sampled; raise --rate or --duration")
    samples.sort(key=sum, reverse=True)
    breakdown = {}
    for column, share in COLUMNS.items():
        slowest = samples[:max(1, round(share * len(samples)))]
        means = [round(fmean(durations) / 1000) for durations in zip(*slowest)]
        breakdown[column] = dict(zip(STAGES, means, strict=True), total=sum(means))
    return breakdown
