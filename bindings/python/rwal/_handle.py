"""Ownership of the pointers that the C API returns."""

import ctypes
import weakref
from collections.abc import Callable
from typing import Self

from ._library import check_status
from ._types import Error


class Handle:
    """Closes its pointer when the last reference is dropped, so a call in another thread keeps it valid."""

    def __init__(
        self, open_function: Callable[..., int], close_function: Callable[..., None], *arguments: object
    ) -> None:
        self._as_parameter_ = ctypes.c_void_p()
        check_status(open_function(*arguments, ctypes.byref(self._as_parameter_)))
        # A daemon thread may still use the pointer while the interpreter exits.
        weakref.finalize(self, close_function, self._as_parameter_).atexit = False


class Resource:
    """A context manager that owns a handle."""

    def __init__(self, handle: Handle) -> None:
        self._handle: Handle | None = handle

    def close(self) -> None:
        """Later calls raise `Error` with the code "closed"."""
        self._handle = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _get_handle(self) -> Handle:
        handle = self._handle
        if handle is None:
            raise Error("closed", f"the {type(self).__name__} is closed")
        return handle
