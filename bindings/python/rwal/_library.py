"""The ctypes declarations of rwal/rwal.h, and conversions of its argument and result types."""

import ctypes
import operator
import os
from ctypes import POINTER, c_bool, c_char_p, c_int, c_int64, c_size_t, c_uint64, c_void_p
from pathlib import Path
from typing import Any

from ._types import ActiveInstance, Confirmed, Error, Outcome, Refused, Unknown

_MAX_TIMEOUT = 1e9
_NAME_SIZE = 257
# "overloaded" and "unavailable", with which the timeout of a read expires.
TIMEOUT_STATUSES = (3, 5)


class ClientOptionsStruct(ctypes.Structure):
    _fields_ = [
        ("config_path", c_char_p),
        ("servers", POINTER(c_char_p)),
        ("server_count", c_size_t),
        ("tls_ca_file", c_char_p),
        ("tls_certificate_file", c_char_p),
        ("tls_key_file", c_char_p),
        ("thread_count", c_size_t),
        ("max_buffered_bytes", c_size_t),
    ]


class OptionStruct(ctypes.Structure):
    _fields_ = [("name", c_char_p), ("value", c_char_p)]


class RecordStruct(ctypes.Structure):
    _fields_ = [("data", POINTER(ctypes.c_char)), ("size", c_size_t)]


class CommitStruct(ctypes.Structure):
    _fields_ = [("lsn", c_uint64), ("records", POINTER(RecordStruct)), ("record_count", c_size_t)]


class OutcomeStruct(ctypes.Structure):
    _fields_ = [
        ("kind", c_int),
        ("reason", c_int),
        ("lsn", c_uint64),
        ("message", c_char_p),
        ("commit_id", c_char_p),
    ]


class CompletionStruct(ctypes.Structure):
    _fields_ = [("tag", c_uint64), ("outcome", OutcomeStruct)]


class ReleasedRangeStruct(ctypes.Structure):
    _fields_ = [("first_lsn", c_uint64), ("last_lsn", c_uint64)]


class ActiveInstanceStruct(ctypes.Structure):
    _fields_ = [
        ("takeover_id", c_uint64),
        ("instance", ctypes.c_char * _NAME_SIZE),
        ("address", ctypes.c_char * _NAME_SIZE),
    ]


class ConsumerStruct(ctypes.Structure):
    _fields_ = [("name", ctypes.c_char * _NAME_SIZE), ("lsn", c_uint64)]


class ErrorStruct(ctypes.Structure):
    _fields_ = [("status", c_int), ("message", c_char_p)]


class PositionStruct(ctypes.Structure):
    _fields_ = [("log_id", c_uint64), ("lsn", c_uint64)]


class LogInfoStruct(ctypes.Structure):
    _fields_ = [
        ("log_name", c_char_p),
        ("log_id", c_uint64),
        ("replicas", POINTER(c_char_p)),
        ("replica_count", c_size_t),
    ]


class LogListStruct(ctypes.Structure):
    _fields_ = [("logs", POINTER(LogInfoStruct)), ("log_count", c_size_t)]


# A function with this result type raises its error, and otherwise returns the status 0.
_ERROR = POINTER(ErrorStruct)

# The result type, then the argument types. Only an engine host takes callbacks, because a call can outlive
# the interpreter.
_SIGNATURES: dict[str, list[Any]] = {
    "rwal_get_status_name": [c_char_p, c_int],
    "rwal_get_error_message": [c_char_p],
    "rwal_connect_client_with_options": [c_int, c_void_p, c_void_p, c_size_t, c_int64, c_void_p],
    "rwal_close_client": [None, c_void_p],
    "rwal_get_commit_lsn": [c_int, c_void_p, c_int64, POINTER(c_uint64)],
    "rwal_get_log_id": [c_int, c_void_p, c_int64, c_char_p],
    "rwal_check_position": [c_int, c_void_p, c_uint64, c_char_p, c_int64],
    "rwal_resolve_commit_on_branch": [c_int, c_void_p, c_char_p, c_char_p, c_int64, POINTER(OutcomeStruct)],
    "rwal_advance_checkpoint_on_branch": [c_int, c_void_p, c_char_p, c_uint64, c_char_p, c_int64, c_void_p],
    "rwal_remove_consumer": [c_int, c_void_p, c_char_p, c_int64],
    "rwal_copy_consumers": [c_int, c_void_p, c_int64, c_void_p, c_size_t, POINTER(c_size_t)],
    "rwal_copy_lagging_consumers": [c_int, c_void_p, c_void_p, c_size_t, POINTER(c_size_t)],
    "rwal_is_checkpoint_requested": [c_bool, c_void_p],
    "rwal_get_active_instance": [c_int, c_void_p, c_char_p, c_int64, POINTER(ActiveInstanceStruct)],
    "rwal_wait_for_instance_change": [
        c_int, c_void_p, c_char_p, POINTER(ActiveInstanceStruct), c_int64, POINTER(ActiveInstanceStruct)
    ],
    "rwal_open_writer_with_options": [c_int, c_void_p, c_void_p, c_size_t, c_int64, c_void_p],
    "rwal_close_writer": [None, c_void_p],
    "rwal_detach_writer": [None, c_void_p],
    "rwal_get_start_lsn": [c_uint64, c_void_p],
    "rwal_reset_writer": [c_int, c_void_p, c_int64, POINTER(c_uint64)],
    "rwal_advance_writer_checkpoint_on_branch": [c_int, c_void_p, c_char_p, c_uint64, c_char_p, c_int64],
    "rwal_open_reader_with_options": [c_int, c_void_p, c_void_p, c_size_t, c_void_p],
    "rwal_get_commit_times": [POINTER(c_int64), c_void_p],
    "rwal_get_reader_start_lsn": [c_int, c_void_p, c_int64, POINTER(c_uint64)],
    "rwal_is_reader_finished": [c_bool, c_void_p],
    "rwal_close_reader": [None, c_void_p],
    "rwal_read_commits": [c_int, c_void_p, c_int64, c_void_p, POINTER(c_size_t)],
    "rwal_open_completion_queue": [c_int, c_void_p],
    "rwal_detach_completion_queue": [None, c_void_p],
    "rwal_get_completion_fd": [c_int, c_void_p],
    "rwal_try_submit_packed_commit": [
        c_bool, c_void_p, c_char_p, c_char_p, c_size_t, c_int64, c_int64, c_void_p, c_uint64
    ],
    "rwal_take_completions": [c_size_t, c_void_p, c_void_p],
    "rwal_create_error": [c_void_p, c_int, c_char_p],
    "rwal_free_error": [None, c_void_p],
    "rwal_connect_cluster": [_ERROR, c_void_p, c_void_p, c_size_t, c_int64, c_void_p],
    "rwal_close_cluster": [None, c_void_p],
    "rwal_open_log": [_ERROR, c_void_p, c_char_p, c_int64, c_void_p],
    "rwal_create_log": [_ERROR, c_void_p, c_char_p, c_void_p, c_size_t, c_int64, c_void_p],
    "rwal_list_logs": [_ERROR, c_void_p, c_int64, c_void_p],
    "rwal_free_log_list": [None, c_void_p],
    "rwal_start_engine_host": [_ERROR, c_void_p, c_void_p, c_void_p, c_size_t, c_void_p],
    "rwal_stop_engine_host": [_ERROR, c_void_p],
    "rwal_close_engine_host": [None, c_void_p],
    "rwal_follow_log": [_ERROR, c_void_p, c_int64, POINTER(c_bool)],
    "rwal_take_over": [_ERROR, c_void_p],
    "rwal_keep_active": [_ERROR, c_void_p, c_int64],
    "rwal_check_engine_active": [_ERROR, c_void_p],
    "rwal_get_engine_position": [PositionStruct, c_void_p],
    "rwal_request_engine_checkpoint": [None, c_void_p],
    "rwal_commit_engine_records": [_ERROR, c_void_p, c_char_p, c_char_p, c_size_t, POINTER(c_uint64)],
    "rwal_confirm_read": [_ERROR, c_void_p],
}


def _raise_returned_error(error: Any, *_call: object) -> int:
    if not error:
        return 0
    try:
        raise Error(get_status_name(error.contents.status), decode_text(error.contents.message))
    finally:
        library.rwal_free_error(error)


def _load_library() -> ctypes.CDLL:
    loaded = ctypes.CDLL(os.environ.get("RWAL_LIBRARY", str(Path(__file__).parent / "lib" / "librwal.so.0")))
    for name, (result_type, *argument_types) in _SIGNATURES.items():
        function = getattr(loaded, name)
        function.restype = result_type
        function.argtypes = argument_types
        if result_type is _ERROR:
            function.errcheck = _raise_returned_error
    return loaded


library = _load_library()


def decode_text(text: bytes) -> str:
    return text.decode(errors="replace")


def encode_text(parameter: str, text: str | os.PathLike[str]) -> bytes:
    encoded = os.fspath(text).encode(errors="surrogateescape")
    if b"\0" in encoded:
        raise ValueError(f"{parameter}={text!r} contains a null character")
    return encoded


def encode_log_id(log_id: str | None) -> bytes | None:
    return None if log_id is None else encode_text("log_id", log_id)


def encode_named_options(**values: str | int | None) -> tuple[object, int]:
    """Returns the array of `rwal_option` and its length. Omits each value that is None."""
    texts = {name: str(value).lower() if isinstance(value, int) else value
             for name, value in values.items() if value is not None}
    options = [OptionStruct(name.encode(), encode_text(name, text)) for name, text in texts.items()]
    return (OptionStruct * len(options))(*options), len(options)


def format_duration(seconds: float | None) -> str | None:
    return None if seconds is None else f"{round(min(seconds, _MAX_TIMEOUT) * 1e9)}ns"


def encode_unsigned(parameter: str, value: int, minimum: int = 0) -> int:
    """Rejects a `value` that ctypes would silently wrap around."""
    if not minimum <= value < 2**64:
        raise ValueError(f"{parameter}={value} is invalid, expected {minimum} to {2**64 - 1}")
    return operator.index(value)


def encode_timeout(timeout: float) -> int:
    if not timeout >= 0:
        raise ValueError(f"timeout={timeout} is invalid, expected at least 0")
    return int((timeout if timeout < _MAX_TIMEOUT else _MAX_TIMEOUT) * 1e9)


def get_status_name(status: int) -> str:
    return decode_text(library.rwal_get_status_name(status))


def check_status(status: int) -> None:
    if status != 0:
        raise Error(get_status_name(status), decode_text(library.rwal_get_error_message()))


def decode_outcome(outcome: OutcomeStruct) -> Outcome:
    if lsn := outcome.lsn:
        return Confirmed(lsn)
    reason, message = get_status_name(outcome.reason), decode_text(outcome.message)
    if outcome.commit_id is None:
        return Refused(reason, message)
    return Unknown(decode_text(outcome.commit_id), reason, message)


def encode_instance(active: ActiveInstance | None) -> ActiveInstanceStruct:
    if active is None:
        return ActiveInstanceStruct()
    return ActiveInstanceStruct(encode_unsigned("takeover_id", active.takeover_id, minimum=1),
                                encode_text("instance", active.instance),
                                encode_text("address", active.address))


def decode_instance(active: ActiveInstanceStruct) -> ActiveInstance | None:
    if not active.takeover_id:
        return None
    return ActiveInstance(decode_text(active.instance), decode_text(active.address), active.takeover_id)
