"""The blocking client."""

import ctypes
import os
from collections.abc import Callable, Hashable
from datetime import datetime
from functools import partial
from typing import Self

from ._calls import call_interruptibly, split_timeout
from ._completion_queue import CompletionQueue
from ._engine_host import Engine, EngineHost
from ._handle import Handle, Resource
from ._library import (
    ActiveInstanceStruct,
    ClientOptionsStruct,
    ConsumerStruct,
    OutcomeStruct,
    ReleasedRangeStruct,
    check_status,
    decode_instance,
    decode_outcome,
    decode_text,
    encode_instance,
    encode_log_id,
    encode_named_options,
    encode_text,
    encode_unsigned,
    format_duration,
    library,
)
from ._reader import Reader
from ._types import DEFAULT_TIMEOUT, ActiveInstance, ClientOptions, EngineOptions, Outcome
from ._writer import Writer

_LOG_ID_SIZE = 17
_MAX_CONSUMER_COUNT = 1024


def _read_consumers(copy_consumers: Callable[..., None]) -> dict[str, int]:
    """Calls `copy_consumers(consumers, capacity, count)`, again if a log has more than the usual limit."""
    count = ctypes.c_size_t(_MAX_CONSUMER_COUNT)
    while True:
        consumers = (ConsumerStruct * count.value)()
        copy_consumers(consumers, len(consumers), count)
        if count.value <= len(consumers):
            return {decode_text(consumer.name): consumer.lsn for consumer in consumers[:count.value]}


def _encode_options(options: ClientOptions) -> ClientOptionsStruct:
    if isinstance(options.servers, str):
        raise TypeError(f"servers={options.servers!r} is a string, expected a sequence of HOST:PORT strings")
    servers = [encode_text("servers", server) for server in options.servers]
    paths = {f"tls_{name}": path for name, path in vars(options.tls).items()} if options.tls else {}
    if options.config_path is not None:
        paths["config_path"] = options.config_path
    return ClientOptionsStruct(
        servers=(ctypes.c_char_p * len(servers))(*servers),
        server_count=len(servers),
        thread_count=encode_unsigned("thread_count", options.thread_count),
        max_buffered_bytes=encode_unsigned("max_buffered_bytes", options.max_buffered_bytes),
        **{name: encode_text(name, path) for name, path in paths.items()},
    )


def encode_client_options(options: ClientOptions) -> tuple[object, ...]:
    """Returns the first arguments of the functions that connect."""
    named_options = encode_named_options(
        log_name=options.log_name,
        log_id=options.log_id,
        is_operator=bool(options.is_operator),
        connections_per_thread=options.connections_per_thread or None,
        coalescing_interval=format_duration(options.coalescing_interval),
        poll_duration=format_duration(options.poll_duration),
        deny_list_file=None if options.deny_list_file is None else os.fsdecode(options.deny_list_file),
    )
    return ctypes.byref(_encode_options(options)), *named_options


def get_cluster_key(options: ClientOptions) -> Hashable:
    return str(options.config_path), frozenset(options.servers)


class Client(Resource):
    """A connection to one log. Thread-safe. Writers and readers may outlive it.

    A `log_id` argument names the branch of a position, as `get_log_id` returned it.
    """

    def __init__(self, handle: Handle, log_key: Hashable) -> None:
        super().__init__(handle)
        self._log_key = log_key
        self._idle_queues: list[CompletionQueue] = []  # Each has a file descriptor, so writers share them.

    @classmethod
    def connect(cls, options: ClientOptions, timeout: float = DEFAULT_TIMEOUT) -> Self:
        """Returns once one node has answered."""
        open_handle = partial(Handle, library.rwal_connect_client_with_options, library.rwal_close_client,
                              *encode_client_options(options))
        return cls(call_interruptibly(open_handle, timeout), get_cluster_key(options))

    def open_writer(
        self,
        name: str = "",
        *,
        refuses_when_buffer_full: bool = False,
        progress_timeout: float | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Writer:
        """Opens an anonymous writer, or fences the previous holder of `name`.

        No buffered commit expires within `progress_timeout` after the writer's last confirmation.
        """
        options = encode_named_options(name=name, refuses_when_buffer_full=bool(refuses_when_buffer_full),
                                       progress_timeout=format_duration(progress_timeout))
        open_handle = partial(Handle, library.rwal_open_writer_with_options, library.rwal_detach_writer,
                              self._get_handle(), *options)
        subject = (self._log_key, f"writer={name!r}") if name else None
        return Writer(call_interruptibly(open_handle, timeout, subject), self._log_key, subject,
                      self._idle_queues)

    def open_reader(
        self,
        from_lsn: int | None = None,
        to_lsn: int | None = None,
        node: str = "",
        *,
        from_time: datetime | str | None = None,
        log_id: str | None = None,
    ) -> Reader:
        """By default the reader starts at the first retained lsn, follows the tail and selects its node.

        `from_time` is a datetime with a time zone, or RFC 3339 text. `log_id` is the branch of the commit
        before `from_lsn`.
        """
        options = encode_named_options(
            from_lsn=None if from_lsn is None else encode_unsigned("from_lsn", from_lsn, minimum=1),
            to_lsn=None if to_lsn is None else max(0, min(to_lsn, 2**64 - 1)),
            from_time=from_time.isoformat() if isinstance(from_time, datetime) else from_time,
            log_id=log_id,
            node=node,
        )
        open_handle = partial(Handle, library.rwal_open_reader_with_options, library.rwal_close_reader,
                              self._get_handle(), *options)
        return Reader(call_interruptibly(lambda _timeout_ns: open_handle(), DEFAULT_TIMEOUT), from_lsn,
                      to_lsn)

    def start_engine_host(self, engine: Engine, options: EngineOptions) -> EngineHost:
        """Loads the checkpoint of `engine`, and applies the log through its current end."""
        return EngineHost(self._get_handle(), engine, options)

    def get_log_id(self, timeout: float = DEFAULT_TIMEOUT) -> str:
        """Returns the branch of every lsn that this client returns. Store it with each lsn."""
        log_id = ctypes.create_string_buffer(_LOG_ID_SIZE)
        self._call_function(library.rwal_get_log_id, (), timeout, log_id)
        return decode_text(log_id.value)

    def check_position(self, lsn: int, log_id: str | None, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Raises "log_mismatch" unless this log has the commits that branch `log_id` had through `lsn`."""
        inputs = encode_unsigned("lsn", lsn), encode_log_id(log_id)
        self._call_function(library.rwal_check_position, inputs, timeout)

    def get_commit_lsn(self, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Linearizable: the result is at least the lsn of every commit confirmed or read before the call."""
        commit_lsn = ctypes.c_uint64()
        self._call_function(library.rwal_get_commit_lsn, (), timeout, commit_lsn)
        return commit_lsn.value

    def resolve_commit(
        self, commit_id: str, timeout: float = DEFAULT_TIMEOUT, *, log_id: str | None = None
    ) -> Outcome:
        """Decides an unknown outcome. It stays unknown only with the reason "expired"."""
        inputs = self._get_handle(), encode_text("commit_id", commit_id), encode_log_id(log_id)

        def resolve_and_decode(timeout_ns: int) -> Outcome:
            outcome = OutcomeStruct()  # Its strings belong to the calling thread.
            check_status(library.rwal_resolve_commit_on_branch(*inputs, timeout_ns, outcome))
            return decode_outcome(outcome)

        return call_interruptibly(resolve_and_decode, timeout)

    def advance_checkpoint(
        self, consumer: str, lsn: int, timeout: float = DEFAULT_TIMEOUT, *, log_id: str | None = None
    ) -> range:
        """Creates or advances `consumer`, and returns the lsns that this makes recyclable."""
        released = ReleasedRangeStruct()
        inputs = encode_text("consumer", consumer), encode_unsigned("lsn", lsn), encode_log_id(log_id)
        self._call_function(library.rwal_advance_checkpoint_on_branch, inputs, timeout,
                            ctypes.byref(released), subject=(self._log_key, f"{consumer=}"))
        return range(released.first_lsn, released.last_lsn + 1)

    def remove_consumer(self, consumer: str, timeout: float = DEFAULT_TIMEOUT) -> None:
        self._call_function(library.rwal_remove_consumer, (encode_text("consumer", consumer),), timeout,
                            subject=(self._log_key, f"{consumer=}"))

    def list_consumers(self, timeout: float = DEFAULT_TIMEOUT) -> dict[str, int]:
        """Returns the lsn of each consumer."""
        return _read_consumers(partial(self._call_function, library.rwal_copy_consumers, (), timeout))

    def get_active_instance(self, engine: str, timeout: float = DEFAULT_TIMEOUT) -> ActiveInstance | None:
        """Returns None if `engine` has no active instance. A paused one counts until its lease ends."""
        active = ActiveInstanceStruct()
        inputs = (encode_text("engine", engine),)
        self._call_function(library.rwal_get_active_instance, inputs, timeout, active)
        return decode_instance(active)

    def wait_for_instance_change(
        self, engine: str, previous: ActiveInstance | None, timeout: float = DEFAULT_TIMEOUT
    ) -> ActiveInstance | None:
        """Returns the active instance as soon as it differs from `previous`, or `previous` after `timeout`.

        Continues through failovers and outages of the log.
        """
        inputs = encode_text("engine", engine), encode_instance(previous)
        active = ActiveInstanceStruct()
        for slice_ns in split_timeout(timeout):
            check_status(library.rwal_wait_for_instance_change(self._get_handle(), *inputs, slice_ns, active))
            if decode_instance(active) != previous:
                break
        return decode_instance(active)

    def is_checkpoint_requested(self) -> bool:
        """Returns True while consumers hold more than half of `log_budget`. Does not block."""
        return bool(library.rwal_is_checkpoint_requested(self._get_handle()))

    def list_lagging_consumers(self) -> list[str]:
        """Returns the consumers that cause the checkpoint request, slowest first. Sends no request."""
        copy_consumers = partial(library.rwal_copy_lagging_consumers, self._get_handle())
        return list(_read_consumers(lambda *outputs: check_status(copy_consumers(*outputs))))
