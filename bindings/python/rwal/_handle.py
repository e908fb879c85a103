"""Ownership of the pointers that the C API returns."""

import ctypes
import os
from collections.abc import Callable, Hashable
from functools import partial
from operator import attrgetter
from typing import Self

from ._calls import call_interruptibly
from ._library import check_status
from ._types import Error

_process_id = os.getpid()


def _update_process_id() -> None:
    global _process_id
    _process_id = os.getpid()


os.register_at_fork(after_in_child=_update_process_id)


class Handle:
    """Closes its pointer when the last reference is dropped, so a call in another thread keeps it valid."""

    # Python discards the exceptions of `__del__`, also those of a signal handler. No handler runs without
    # bytecode, so `finalizer` and its lookup consist of built-in callables only.
    finalizer: Callable[[], object] = tuple
    __del__ = property(attrgetter("finalizer"))

    def __init__(
        self, open_function: Callable[..., int], close_function: Callable[..., None], *arguments: object
    ) -> None:
        self._as_parameter_ = ctypes.c_void_p()
        self.finalizer = partial(close_function, self._as_parameter_)  # It accepts a null pointer.
        check_status(open_function(*arguments, ctypes.byref(self._as_parameter_)))


def is_interruption(exception_type: type[BaseException] | None) -> bool:
    """Returns True for KeyboardInterrupt, CancelledError and the like, but not for `sys.exit`."""
    return exception_type is not None and not issubclass(exception_type, (Exception, SystemExit))


class Resource:
    """A context manager that owns a handle."""

    def __init__(self, handle: Handle) -> None:
        self._handle: Handle | None = handle
        self._process_id = _process_id

    def close(self) -> None:
        """Later calls raise `Error` with the code "closed". A writer first waits for its outcomes."""
        self._release_handle(float("inf"))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        if is_interruption(exception_type):
            self._release_handle(0)
        else:
            self.close()

    def _release_handle(self, timeout: float) -> None:
        """After `timeout`, a writer continues to close in the background."""
        self._handle = None

    def _call_function(
        self,
        function: Callable[..., int],
        inputs: tuple[object, ...],
        timeout: float,
        *outputs: object,
        subject: tuple[Hashable, str] | None = None,
    ) -> None:
        """Calls `function(handle, *inputs, timeout_ns, *outputs)` interruptibly, and checks its status."""
        self._get_handle()
        call_interruptibly(
            lambda timeout_ns: check_status(function(self._get_handle(), *inputs, timeout_ns, *outputs)),
            timeout,
            subject,
        )

    def _is_inherited(self) -> bool:
        return self._process_id != _process_id

    def _raise_if_inherited(self) -> None:
        if self._process_id != _process_id:
            raise Error("closed", f"pid={_process_id} has inherited this {type(self).__name__} through fork; "
                                  "connect a new client")

    def _get_handle(self) -> Handle:
        self._raise_if_inherited()
        handle = self._handle
        if handle is None:
            raise Error("closed", f"the {type(self).__name__} is closed")
        return handle
