"""The blocking client."""

import ctypes
from typing import Self

from ._handle import Handle, Resource
from ._library import (
    ClientOptionsStruct,
    ConsumerCallback,
    OutcomeStruct,
    ReleasedRangeStruct,
    WriterOptionsStruct,
    check_status,
    decode_outcome,
    decode_text,
    encode_text,
    encode_timeout,
    encode_unsigned,
    library,
)
from ._reader import Reader
from ._types import DEFAULT_TIMEOUT, ClientOptions, Outcome
from ._writer import Writer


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


class Client(Resource):
    """A connection to one log. Thread-safe. Writers and readers may outlive it."""

    @classmethod
    def connect(cls, options: ClientOptions, timeout: float = DEFAULT_TIMEOUT) -> Self:
        """Returns once one node has answered."""
        arguments = ctypes.byref(_encode_options(options)), encode_timeout(timeout)
        return cls(Handle(library.rwal_connect_client, library.rwal_close_client, *arguments))

    def open_writer(
        self, name: str = "", *, refuses_when_buffer_full: bool = False, timeout: float = DEFAULT_TIMEOUT
    ) -> Writer:
        """Opens an anonymous writer, or fences the previous holder of `name`."""
        options = WriterOptionsStruct(encode_text("name", name), refuses_when_buffer_full)
        arguments = self._get_handle(), ctypes.byref(options), encode_timeout(timeout)
        return Writer(Handle(library.rwal_open_writer, library.rwal_close_writer, *arguments))

    def open_reader(self, from_lsn: int | None = None, to_lsn: int | None = None, node: str = "") -> Reader:
        """By default the reader starts at the first retained lsn, follows the tail and selects its node."""
        start_lsn = 0 if from_lsn is None else encode_unsigned("from_lsn", from_lsn, minimum=1)
        arguments = self._get_handle(), start_lsn, encode_text("node", node)
        handle = Handle(library.rwal_open_reader, library.rwal_close_reader, *arguments)
        return Reader(handle, from_lsn, to_lsn)

    def get_commit_lsn(self, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Linearizable: the result is at least the lsn of every commit confirmed or read before the call."""
        commit_lsn = ctypes.c_uint64()
        check_status(library.rwal_get_commit_lsn(self._get_handle(), encode_timeout(timeout), commit_lsn))
        return commit_lsn.value

    def resolve_commit(self, commit_id: str, timeout: float = DEFAULT_TIMEOUT) -> Outcome:
        """Decides an unknown outcome. It stays unknown only with the reason "expired"."""
        outcome = OutcomeStruct()
        arguments = encode_text("commit_id", commit_id), encode_timeout(timeout), outcome
        check_status(library.rwal_resolve_commit(self._get_handle(), *arguments))
        return decode_outcome(outcome)

    def advance_checkpoint(self, consumer: str, lsn: int, timeout: float = DEFAULT_TIMEOUT) -> range:
        """Creates or advances `consumer`, and returns the lsns that this makes recyclable."""
        released = ReleasedRangeStruct()
        arguments = encode_text("consumer", consumer), encode_unsigned("lsn", lsn), encode_timeout(timeout)
        check_status(library.rwal_advance_checkpoint(self._get_handle(), *arguments, released))
        return range(released.first_lsn, released.last_lsn + 1)

    def remove_consumer(self, consumer: str, timeout: float = DEFAULT_TIMEOUT) -> None:
        arguments = encode_text("consumer", consumer), encode_timeout(timeout)
        check_status(library.rwal_remove_consumer(self._get_handle(), *arguments))

    def list_consumers(self, timeout: float = DEFAULT_TIMEOUT) -> dict[str, int]:
        """Returns the lsn of each consumer."""
        consumers: dict[str, int] = {}
        callback = ConsumerCallback(lambda _context, name, lsn: consumers.update({decode_text(name): lsn}))
        check_status(library.rwal_list_consumers(self._get_handle(), encode_timeout(timeout), callback, None))
        return consumers

    def is_checkpoint_requested(self) -> bool:
        """Returns True while consumers hold more than half of `log_budget`. Does not block."""
        return bool(library.rwal_is_checkpoint_requested(self._get_handle()))
