"""The engine host."""

import atexit
import ctypes
import sys
import threading
import traceback
from collections.abc import Callable, Sequence
from ctypes import CFUNCTYPE, POINTER, c_size_t, c_uint64, c_void_p
from typing import Any, Protocol

from ._calls import call_interruptibly, split_timeout
from ._completion_queue import pack_commit
from ._handle import Handle, Resource
from ._library import (
    CommitStruct,
    PositionStruct,
    encode_named_options,
    encode_unsigned,
    format_duration,
    get_status_name,
    library,
)
from ._types import EngineOptions, Error, Position

_STATUSES = {get_status_name(status): status for status in range(1, 23)}
_LoadCallback = CFUNCTYPE(c_void_p, c_size_t, POINTER(PositionStruct))
_ApplyCallback = CFUNCTYPE(c_void_p, c_size_t, c_uint64, POINTER(CommitStruct), c_size_t)
_SaveCallback = CFUNCTYPE(c_void_p, c_size_t, PositionStruct)


class _EngineStruct(ctypes.Structure):
    _fields_ = [
        ("context", c_size_t),
        ("load_checkpoint", _LoadCallback),
        ("apply_commits", _ApplyCallback),
        ("save_checkpoint", _SaveCallback),
        ("report_warning", c_void_p),
    ]


class Engine(Protocol):
    """A state machine that an `EngineHost` keeps equal to the log. Its methods must not call the host.

    An exception ends the host, with the code of an `Error` or with "io_error". No method runs on the main
    thread, so a signal cannot interrupt one.
    """

    def load_checkpoint(self) -> Position:
        """Loads the durable state and returns its position, which is `Position()` for an empty state."""

    def apply_commit(self, position: Position, records: list[bytes]) -> None:
        """Called in lsn order, once for each commit. A call that raises must change nothing."""

    def save_checkpoint(self, position: Position) -> None:
        """Makes a state at or after `position` durable, atomically with the position of its last commit.

        Runs concurrently with `apply_commit`.
        """


def _decode_position(position: PositionStruct) -> Position:
    return Position(f"{position.log_id:016x}", position.lsn)


def _guard_callback(callback: Callable[..., None]) -> Callable[..., int | None]:
    """ctypes would report an exception as a success."""
    def run_callback(_context: int, *arguments: object) -> int | None:
        try:
            callback(*arguments)
            return None
        except BaseException as exception:
            status = _STATUSES.get(exception.code if isinstance(exception, Error) else "")
            message = "".join(traceback.format_exception(exception)).encode(errors="replace")
            return int(library.rwal_create_error(status or _STATUSES["io_error"], message))

    return run_callback


def _create_callbacks(engine: Engine) -> _EngineStruct:
    def load_checkpoint(output: Any) -> None:
        position = engine.load_checkpoint()
        output[0] = PositionStruct(encode_unsigned("log_id", int(position.log_id, 16)),
                                   encode_unsigned("lsn", position.lsn))

    def apply_commits(log_id: int, commits: Any, commit_count: int) -> None:
        for commit in commits[:commit_count]:
            records = [record.data[:record.size] for record in commit.records[:commit.record_count]]
            engine.apply_commit(Position(f"{log_id:016x}", commit.lsn), records)

    def save_checkpoint(position: PositionStruct) -> None:
        engine.save_checkpoint(_decode_position(position))

    return _EngineStruct(load_checkpoint=_LoadCallback(_guard_callback(load_checkpoint)),
                         apply_commits=_ApplyCallback(_guard_callback(apply_commits)),
                         save_checkpoint=_SaveCallback(_guard_callback(save_checkpoint)))


class EngineHost(Resource):
    """Runs one instance of an engine: recovery, following, takeover, fencing and checkpoints. Thread-safe.

    At most one instance of a name is active, that is, able to commit. A host runs until `close`, or until the
    interpreter exits.
    """

    def __init__(self, client: Handle, engine: Engine, options: EngineOptions) -> None:
        durations = "timeout", "lease_timeout", "checkpoint_interval", "eviction_timeout"
        named_options = encode_named_options(**{
            name: format_duration(value) if name in durations else value
            for name, value in vars(options).items()})
        self._callbacks = _create_callbacks(engine)
        self._stop_lock = threading.Lock()
        # A thread of the host must not call into an interpreter that is finalizing.
        self._handle = None
        self._is_stopped = False
        atexit.register(self._stop_at_exit)

        def start_host(_timeout_ns: int) -> None:
            with self._stop_lock:
                if not self._is_stopped:
                    Resource.__init__(self, Handle(
                        library.rwal_start_engine_host, library.rwal_close_engine_host, client,
                        ctypes.byref(self._callbacks), *named_options))

        try:
            call_interruptibly(start_host, 0)
        except BaseException:
            self._release_handle(0)
            raise

    def follow_log(self, timeout: float = float("inf")) -> bool:
        """Applies the commits of the active instance, and takes over when its lease ends.

        Returns True once this instance is active, or False after `timeout`. Continues through outages.
        """
        def follow_in_slices(_timeout_ns: int) -> bool:
            is_active = ctypes.c_bool()
            for slice_ns in split_timeout(timeout):
                library.rwal_follow_log(self._get_handle(), slice_ns, is_active)
                if is_active:
                    break
            return is_active.value

        return call_interruptibly(follow_in_slices, timeout)

    def take_over(self) -> None:
        """Makes this instance active now, and fences the previous one even if it is alive."""
        self._call_host(library.rwal_take_over)

    def keep_active(self, duration: float = float("inf")) -> None:
        """Renews the lease, and repairs the writer after a failed commit, for `duration`.

        Call it again within `lease_timeout / 4`. Raises only if the instance cannot continue.
        """
        def keep_in_slices(_timeout_ns: int) -> None:
            for slice_ns in split_timeout(duration):
                library.rwal_keep_active(self._get_handle(), slice_ns)

        call_interruptibly(keep_in_slices, duration)

    def check_active(self) -> None:
        """Raises unless this instance is active. A commit or a read before that would end the host."""
        library.rwal_check_engine_active(self._get_handle())

    def commit_records(self, records: Sequence[bytes]) -> Position:
        """Returns once the engine has applied `records`.

        After an `Error` they are not in the log, unless its code is "outcome_unknown". After an interruption
        the outcome is unknown too.
        """
        data, sizes, record_count = pack_commit(records)
        lsn = c_uint64()
        handle = self._call_host(library.rwal_commit_engine_records, data, sizes, record_count, lsn)
        return Position(_decode_position(library.rwal_get_engine_position(handle)).log_id, lsn.value)

    def confirm_read(self) -> None:
        """Makes a read linearizable: the state then has every commit that was confirmed before the call."""
        self._call_host(library.rwal_confirm_read)

    def request_checkpoint(self) -> None:
        """Starts a checkpoint without waiting for it."""
        library.rwal_request_engine_checkpoint(self._get_handle())

    def get_position(self) -> Position:
        """Returns the position of the engine's state."""
        return _decode_position(library.rwal_get_engine_position(self._get_handle()))

    def _call_host(self, function: Callable[..., int], *arguments: object) -> Handle:
        handle = self._get_handle()
        call_interruptibly(lambda _timeout_ns: function(handle, *arguments), 0)
        return handle

    def _release_handle(self, timeout: float) -> None:
        """Lets a following instance take over, and saves a final checkpoint, also after an interruption."""
        if self._handle is None or not self._is_inherited():
            call_interruptibly(lambda _timeout_ns: self._stop_host(), 0)

    def _stop_host(self) -> None:
        with self._stop_lock:
            handle, self._handle, self._is_stopped = self._handle, None, True
            try:
                if handle is not None:
                    library.rwal_stop_engine_host(handle)
            finally:
                atexit.unregister(self._stop_at_exit)

    def _stop_at_exit(self) -> None:
        try:
            self.close()
        except Error as error:
            print(f"rwal: the engine host failed to stop: {error}", file=sys.stderr)
