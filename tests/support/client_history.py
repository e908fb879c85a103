"""The events that the recorders print. Times are `time.monotonic()`, which all processes share.

Each event is one line with a JSON array of its class name and its fields.
"""

import json
import os
import sys
import zlib
from dataclasses import dataclass
from typing import Literal, get_args

# The outcome of a confirmed commit is its lsn.
Outcome = int | Literal["refused", "unknown"]


def compute_digest(records: list[bytes]) -> int:
    """The first record of a recorded commit is its index, so digests are unique."""
    return int.from_bytes(records[0][:4], "little") << 32 | zlib.crc32(b"|".join(records))


@dataclass
class Submission:
    """One commit, identified by its digest. A history lists those of each writer in submission order."""

    writer: str
    digest: int
    start_time: float
    timeout: float
    end_time: float = 0
    outcome: Outcome | None = None


@dataclass
class Resolution:
    """The result of `resolve_commit` for the submission with `digest`."""

    digest: int
    end_time: float
    outcome: Outcome


@dataclass
class EndQuery:
    """A call that returned the log's end. An open or reset of the named writer starts `named_writer`."""

    lsn: int
    start_time: float
    end_time: float
    named_writer: str = ""


@dataclass
class Read:
    first_lsn: int
    digests: list[int]
    end_time: float


@dataclass
class TrimmedRead:
    lsn: int
    end_time: float


@dataclass
class Checkpoint:
    """An attempt to advance the consumers. It may take effect even if the call fails."""

    lsn: int
    start_time: float


@dataclass
class Violation:
    """A result of the checker. Also an event, if a single call shows it."""

    rule: str
    evidence: object


Event = Submission | Resolution | EndQuery | Read | TrimmedRead | Checkpoint | Violation
EVENT_TYPES = {event_type.__name__: event_type for event_type in get_args(Event)}


def print_event(event: Event) -> None:
    """Unbuffered and thread-safe."""
    os.write(sys.stdout.fileno(), json.dumps([type(event).__name__, *vars(event).values()]).encode() + b"\n")


def parse_events(text: str) -> list[Event]:
    rows = json.loads(f"[{','.join(text.splitlines())}]")
    return [EVENT_TYPES[name](*fields) for name, *fields in rows]
