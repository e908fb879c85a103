"""The values that the public API accepts and returns."""

import os
from collections.abc import Sequence
from dataclasses import dataclass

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
    """`servers` and `tls` override the file at `config_path`. A count of zero selects the default."""

    config_path: FilePath | None = None
    servers: Sequence[str] = ()
    tls: TlsOptions | None = None
    thread_count: int = 0
    max_buffered_bytes: int = 0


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
    lsn: int
    records: list[bytes]
