"""Client of the rwal replicated write-ahead log. Timeouts are in seconds."""

from ._asyncio import AsyncClient, AsyncCluster, AsyncReader, AsyncWriter
from ._client import Client
from ._cluster import Cluster
from ._engine_host import Engine, EngineHost
from ._reader import Reader
from ._types import (
    ActiveInstance,
    ClientOptions,
    Commit,
    Confirmed,
    EngineOptions,
    Error,
    LogInfo,
    Outcome,
    Position,
    Refused,
    TlsOptions,
    Unknown,
)
from ._writer import Writer

__all__ = [
    "ActiveInstance",
    "AsyncClient",
    "AsyncCluster",
    "AsyncReader",
    "AsyncWriter",
    "Client",
    "ClientOptions",
    "Cluster",
    "Commit",
    "Confirmed",
    "Engine",
    "EngineHost",
    "EngineOptions",
    "Error",
    "LogInfo",
    "Outcome",
    "Position",
    "Reader",
    "Refused",
    "TlsOptions",
    "Unknown",
    "Writer",
]
