"""The connection to all logs of a cluster."""

import ctypes
from collections.abc import Callable, Hashable
from functools import partial
from typing import Self

from ._calls import call_interruptibly
from ._client import Client, encode_client_options, get_cluster_key
from ._handle import Handle, Resource
from ._library import LogListStruct, decode_text, encode_named_options, encode_text, encode_unsigned, library
from ._types import DEFAULT_TIMEOUT, ClientOptions, LogInfo

DEFAULT_CREATE_TIMEOUT = 30.0


class Cluster(Resource):
    """Thread-safe. Its clients share its threads, connections and buffer, and may outlive it."""

    def __init__(self, handle: Handle, cluster_key: Hashable) -> None:
        super().__init__(handle)
        self._cluster_key = cluster_key

    @classmethod
    def connect(cls, options: ClientOptions, timeout: float = DEFAULT_TIMEOUT) -> Self:
        """Returns once one node has answered."""
        open_handle = partial(Handle, library.rwal_connect_cluster, library.rwal_close_cluster,
                              *encode_client_options(options))
        return cls(call_interruptibly(open_handle, timeout), get_cluster_key(options))

    def open_log(self, log_name: str, timeout: float = DEFAULT_TIMEOUT) -> Client:
        """Raises "not_found" if the cluster has no such log that the certificate covers."""
        return self._open_client(library.rwal_open_log, log_name, (), timeout)

    def create_log(
        self, log_name: str, timeout: float = DEFAULT_CREATE_TIMEOUT, *, log_budget: int = 0,
        primary_rack: str = ""
    ) -> Client:
        """Creates and opens a log, and returns once it is writable. Repeatable with the same options."""
        options = encode_named_options(log_budget=encode_unsigned("log_budget", log_budget) or None,
                                       primary_rack=primary_rack)
        return self._open_client(library.rwal_create_log, log_name, options, timeout)

    def list_logs(self, timeout: float = DEFAULT_TIMEOUT) -> list[LogInfo]:
        """Returns the logs that the certificate covers, ordered by name."""
        open_handle = partial(Handle, library.rwal_list_logs, library.rwal_free_log_list, self._get_handle())
        handle = call_interruptibly(open_handle, timeout)
        logs = ctypes.cast(handle._as_parameter_, ctypes.POINTER(LogListStruct)).contents
        return [LogInfo(decode_text(log.log_name), f"{log.log_id:016x}",
                        [decode_text(node) for node in log.replicas[:log.replica_count]])
                for log in logs.logs[:logs.log_count]]

    def _open_client(
        self, function: Callable[..., int], log_name: str, inputs: tuple[object, ...], timeout: float
    ) -> Client:
        open_handle = partial(Handle, function, library.rwal_close_client, self._get_handle(),
                              encode_text("log_name", log_name), *inputs)
        return Client(call_interruptibly(open_handle, timeout), (self._cluster_key, log_name))
