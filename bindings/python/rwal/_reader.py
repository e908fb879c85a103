"""The blocking reader."""

import ctypes
import threading
from collections import deque
from typing import Self

from ._handle import Handle, Resource
from ._library import CommitStruct, check_status, encode_timeout, library
from ._types import DEFAULT_TIMEOUT, Commit


class Reader(Resource):
    """Iterates over commits in lsn order, without gaps, through `to_lsn` or else following the tail.

    After an `Error` with the code "unavailable", the iteration can continue.
    """

    def __init__(self, handle: Handle, from_lsn: int | None, to_lsn: int | None) -> None:
        super().__init__(handle)
        self._to_lsn = 2**64 if to_lsn is None else to_lsn
        self._is_range_received = self._to_lsn < (from_lsn or 1)
        self._commits: deque[Commit] = deque()
        self._receive_lock = threading.Lock()

    def read_commits(self, timeout: float = DEFAULT_TIMEOUT) -> list[Commit]:
        """Returns the next commits. The list is empty after `to_lsn`, or after `timeout` at the tail."""
        self._receive_commits(timeout)
        return self._take_commits()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Commit:
        while self._needs_commits():
            self._receive_commits(DEFAULT_TIMEOUT)
        if not self._commits:
            raise StopIteration
        return self._commits.popleft()

    def _needs_commits(self) -> bool:
        return not self._is_range_received and not self._commits

    def _take_commits(self) -> list[Commit]:
        return [self._commits.popleft() for _ in range(len(self._commits))]

    def _receive_commits(self, timeout: float) -> None:
        # The handle owns the received records, so this reference must outlive their copying.
        handle = self._get_handle()
        with self._receive_lock:
            if not self._needs_commits():
                return
            commits, count = ctypes.POINTER(CommitStruct)(), ctypes.c_size_t()
            status = library.rwal_read_commits(handle, encode_timeout(timeout), ctypes.byref(commits), count)
            check_status(status)
            self._commits.extend(
                Commit(commit.lsn, [item.data[:item.size] for item in commit.records[:commit.record_count]])
                for commit in commits[:count.value]
                if commit.lsn <= self._to_lsn
            )
            self._is_range_received = count.value > 0 and commits[count.value - 1].lsn >= self._to_lsn
