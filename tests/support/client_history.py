"""The events that history_recorder.py records. Times are `time.monotonic()`, which all processes share."""

from dataclasses import dataclass

from rwal import Outcome


def compute_digest(records: list[bytes]) -> int:
    """Processes agree on the result only if they have the same PYTHONHASHSEED."""
    return hash(tuple(records))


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
