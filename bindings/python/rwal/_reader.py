"""The blocking reader.

CPython runs a signal handler, or switches threads, only at a call or a backward jump. Each group of
statements that is marked as atomic has neither, so an exception cannot lose or repeat a commit.
"""

import ctypes
import math
import threading
import time
from collections import deque
from typing import Self

from ._calls import split_timeout
from ._handle import Handle, Resource
from ._library import TIMEOUT_STATUSES, CommitStruct, check_status, library
from ._types import DEFAULT_TIMEOUT, Commit

# A node reports the tail at this interval, so a report stays valid for as long.
_KEEPALIVE_INTERVAL = 0.1


class Reader(Resource):
    """Iterates over commits in lsn order, without gaps, through `to_lsn` or else following the tail.

    The iteration can continue after an `Error` with the code "unavailable", and after an interruption.
    """

    def __init__(self, handle: Handle, from_lsn: int | None, to_lsn: int | None) -> None:
        super().__init__(handle)
        self._to_lsn = 2**64 if to_lsn is None else to_lsn
        self._is_range_received = self._to_lsn < (from_lsn or 1)
        self._commits: deque[Commit] = deque()
        self._receive_lock = threading.Lock()
        # The library writes these two, so they survive an exception right after its return.
        self._received_commits = ctypes.POINTER(CommitStruct)()
        self._received_count = ctypes.c_size_t()
        self._decoded_count = 0

    def read_commits(self, timeout: float = DEFAULT_TIMEOUT) -> list[Commit]:
        """Returns the next commits. The list is empty after `to_lsn`, or after `timeout` at the tail."""
        self._receive_commits(timeout)
        return self._take_commits()

    def get_start_lsn(self, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Returns `from_lsn`, or the lsn that `from_time` selects."""
        start_lsn = ctypes.c_uint64()
        for slice_ns in split_timeout(timeout):
            handle = self._get_handle()
            with self._receive_lock:
                self._decode_commits(handle)
                status = library.rwal_get_reader_start_lsn(handle, slice_ns, start_lsn)
            if status not in TIMEOUT_STATUSES:
                break
        check_status(status)
        return start_lsn.value

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Commit:
        self._get_handle()
        while self._needs_commits():
            self._receive_commits(DEFAULT_TIMEOUT)
        # Atomic.
        if not self._commits:
            raise StopIteration
        commit = self._commits[0]
        del self._commits[0]
        return commit

    def _needs_commits(self) -> bool:
        return not self._is_range_received and not self._commits

    def _take_commits(self) -> list[Commit]:
        no_commits: deque[Commit] = deque()
        while True:
            # The copy is slow, so it is a call: a signal during it is handled before the removal.
            commits = list(self._commits)
            # Atomic. Another thread may have changed either end since the copy.
            if not commits:
                return commits
            if self._commits and commits[0] is self._commits[0] and commits[-1] is self._commits[-1]:
                self._commits = no_commits
                return commits

    def _receive_commits(self, timeout: float) -> None:
        """Returns when `_needs_commits` is false, or after `timeout` at the tail."""
        tail_time = -math.inf
        for slice_ns in split_timeout(timeout):
            # The handle owns the received records, so this reference must outlive their copying.
            handle = self._get_handle()
            with self._receive_lock:
                status = self._receive_slice(handle, slice_ns)
            if status in TIMEOUT_STATUSES:
                continue
            check_status(status)
            if not self._needs_commits():
                return
            tail_time = time.monotonic()
        if time.monotonic() - tail_time > _KEEPALIVE_INTERVAL:
            check_status(status)

    def _receive_slice(self, handle: Handle, timeout_ns: int) -> int:
        self._decode_commits(handle)
        if not self._needs_commits():
            return 0
        self._received_count.value = self._decoded_count = 0  # Atomic.
        outputs = ctypes.byref(self._received_commits), self._received_count
        status: int = library.rwal_read_commits(handle, timeout_ns, *outputs)
        self._decode_commits(handle)
        self._is_range_received |= library.rwal_is_reader_finished(handle)
        return status

    def _decode_commits(self, handle: Handle) -> None:
        times_ns = library.rwal_get_commit_times(handle)
        for index in range(self._decoded_count, self._received_count.value):
            received = self._received_commits[index]
            records = [record.data[:record.size] for record in received.records[:received.record_count]]
            commit = Commit(received.lsn, records, times_ns[index] or None)
            # Atomic.
            self._commits += (commit,)
            self._is_range_received = commit.lsn >= self._to_lsn
            self._decoded_count = index + 1
