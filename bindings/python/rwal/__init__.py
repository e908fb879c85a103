"""Client of the rwal replicated write-ahead log. Timeouts are in seconds."""

from ._asyncio import AsyncClient, AsyncReader, AsyncWriter
from ._client import Client
from ._reader import Reader
from ._types import (
    ActiveInstance,
    ClientOptions,
    Commit,
    Confirmed,
    Error,
    Outcome,
    Refused,
    TlsOptions,
    Unknown,
)
from ._writer import Writer

__all__ = [
    "ActiveInstance",
    "AsyncClient",
    "AsyncReader",
    "AsyncWriter",
    "Client",
    "ClientOptions",
    "Commit",
    "Confirmed",
    "Error",
    "Outcome",
    "Reader",
    "Refused",
    "TlsOptions",
    "Unknown",
    "Writer",
]
