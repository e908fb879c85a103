"""The values that the public API accepts and returns."""

import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta

DEFAULT_TIMEOUT = 3.0

FilePath = str | os.PathLike[str]


class Error(Exception):
    """A failed call. `code` is the name of the error, for example "trimmed"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


@dataclass(frozen=True)
class TlsOptions:
    """Paths of the PEM files for mutual TLS."""

    ca_file: FilePath
    certificate_file: FilePath
    key_file: FilePath


@dataclass(frozen=True, kw_only=True)
class ClientOptions:
    """`servers`, `tls`, `log_name` and `deny_list_file` override the file at `config_path`.

    None, or a count of zero, selects the default. Durations are in seconds.
    """

    config_path: FilePath | None = None
    servers: Sequence[str] = ()
    tls: TlsOptions | None = None
    thread_count: int = 0
    max_buffered_bytes: int = 0
    log_name: str | None = None
    log_id: str | None = None
    is_operator: bool = False
    connections_per_thread: int = 0
    coalescing_interval: float | None = None
    poll_duration: float | None = None
    deny_list_file: FilePath | None = None


@dataclass(slots=True)
class Confirmed:
    """The commit is durable on the primary and on a standby."""

    lsn: int


@dataclass(slots=True)
class Refused:
    """The commit is not in the log, and never will be."""

    reason: str
    message: str


@dataclass(slots=True)
class Unknown:
    """The commit was sent, but not answered in time. `Client.resolve_commit` decides it."""

    commit_id: str
    reason: str
    message: str


Outcome = Confirmed | Refused | Unknown


@dataclass(slots=True)
class Commit:
    """`time_ns` is when the primary ordered the commit, as from `time.time_ns`. Release 0.1 stored none."""

    lsn: int
    records: list[bytes]
    time_ns: int | None = field(default=None, compare=False, repr=False)

    @property
    def time(self) -> datetime | None:
        """`time_ns` in UTC, rounded down to microseconds."""
        if self.time_ns is None:
            return None
        return datetime.fromtimestamp(0, UTC) + timedelta(microseconds=self.time_ns // 1000)


@dataclass(frozen=True)
class ActiveInstance:
    """The instance of an engine that can commit. `takeover_id` differs for each takeover."""

    instance: str
    address: str
    takeover_id: int


@dataclass(frozen=True)
class LogInfo:
    """One log of a cluster. `replicas` holds the names of nodes."""

    log_name: str
    log_id: str
    replicas: list[str]


@dataclass(frozen=True)
class Position:
    """An lsn and its branch. The default precedes the first commit of every log."""

    log_id: str = "0" * 16
    lsn: int = 0


@dataclass(frozen=True, kw_only=True)
class EngineOptions:
    """All instances share `name`. `instance` identifies this one's durable state, also across restarts.

    The other fields are those of the C++ `EngineOptions`. None selects the default. Durations are in seconds.
    """

    name: str
    instance: str
    address: str | None = None
    timeout: float | None = None
    lease_timeout: float | None = None
    checkpoint_interval: float | None = None
    eviction_timeout: float | None = None
    is_new_engine: bool = False
    commit_prefix: str | None = None
    previous_commit_prefix: str | None = None
