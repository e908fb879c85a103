"""The blocking writer."""

import ctypes
import threading
import time
from collections.abc import Hashable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain

from ._calls import BackgroundCall
from ._completion_queue import CompletionQueue, PackedCommit, pack_commit
from ._handle import Handle, Resource
from ._library import encode_log_id, encode_text, encode_timeout, encode_unsigned, library
from ._types import DEFAULT_TIMEOUT, Error, Outcome, Refused

_COMMITS_PER_POLL = 64
# `commit_all` also polls at its first submission after this time, in seconds.
_MAX_POLL_DELAY = 0.005


def _close_writer(handles: list[Handle]) -> None:
    """Takes the only element of `handles`, and closes it after the calls that still use it."""
    pointer, released_lock = handles[0]._as_parameter_, threading.Lock()
    released_lock.acquire()
    handles.pop().finalizer = released_lock.release
    released_lock.acquire()
    library.rwal_close_writer(pointer)


class Writer(Resource):
    """Appends commits, each at most once and in submission order, also across failovers. Thread-safe."""

    def __init__(
        self,
        handle: Handle,
        log_key: Hashable,
        name_subject: tuple[Hashable, str] | None,
        idle_queues: list[CompletionQueue],
    ) -> None:
        super().__init__(handle)
        self._log_key = log_key
        self._name_subject = name_subject  # None for an anonymous writer.
        self._idle_queues = idle_queues
        self._close_call: BackgroundCall[None] | None = None
        # The library cannot know whether its result has reached the caller. Each reset and each interrupted
        # submission is a barrier, and a named writer commits only after a reset has returned past the last.
        self._barrier_count = self._cleared_barrier_count = 0
        # Concurrent resets run in any order, so none of them may let commits pass another.
        self._running_reset_count = 0

    def commit_records(self, records: Sequence[bytes], timeout: float = DEFAULT_TIMEOUT) -> Outcome:
        """Appends `records` atomically and returns the outcome within `timeout`.

        After an interruption the commit may still appear, but only before this writer's later commits.
        """
        # Emptied when `commit_all` asks for a second commit.
        unsubmitted: list[Sequence[bytes] | None] = [None]
        try:
            [outcome] = self.commit_all(chain([records], iter(unsubmitted.pop, None)), timeout)
        except (TypeError, ValueError):
            raise
        except BaseException:
            if unsubmitted:
                self._barrier_count += 1
            raise
        return outcome

    def commit_all(
        self, commits: Iterable[Sequence[bytes]], timeout: float = DEFAULT_TIMEOUT
    ) -> Iterator[Outcome]:
        """Pipelines `commits`, each with `timeout`, and yields their outcomes in the same order.

        It submits ahead of the outcomes. If `commits` raises an exception or holds an invalid item, or the
        writer is closed, the outcomes of all earlier commits are yielded before the exception propagates.
        """
        timeout_ns = encode_timeout(timeout)
        try:
            queue = self._idle_queues.pop()
        except IndexError:
            queue = CompletionQueue()
        outcomes: dict[int, Outcome] = {}
        submitted_count = yielded_count = 0
        failure: Exception | None = None
        packed_commits = map(pack_commit, commits)
        poll_time = time.monotonic() + _MAX_POLL_DELAY
        try:
            while True:
                try:
                    commit = next(packed_commits, None)
                except Exception as exception:
                    commit, failure = None, exception
                if commit is None:
                    break
                if refusal := self._submit_commit(queue, commit, timeout_ns, submitted_count):
                    outcomes[submitted_count] = refusal
                submitted_count += 1
                if submitted_count % _COMMITS_PER_POLL == 0 or time.monotonic() >= poll_time:
                    outcomes.update(queue.peek_outcomes())
                    queue.taken_counts.clear()
                    poll_time = time.monotonic() + _MAX_POLL_DELAY
                while yielded_count in outcomes:
                    yield outcomes.pop(yielded_count)
                    yielded_count += 1
        except Error as error:
            if self._handle is not None:
                # It is a signal handler's, so `queue` may have a commit that `submitted_count` lacks.
                self._barrier_count += 1
                raise
            failure = error
        except GeneratorExit:
            raise
        except BaseException:
            self._barrier_count += 1
            raise
        for index in range(yielded_count, submitted_count):
            while index not in outcomes:
                self._raise_if_inherited()
                outcomes.update(queue.poll_outcomes())
            yield outcomes.pop(index)
        # Only a queue without pending commits is reused.
        if self._handle is not None:
            self._idle_queues.append(queue)
        if failure is not None:
            raise failure

    def get_start_lsn(self) -> int:
        """Returns the end of the log when this writer was opened or last reset."""
        return int(library.rwal_get_start_lsn(self._get_handle()))

    def reset(self, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Lets a named writer commit again after an outcome other than confirmed. Returns the log's end.

        If it fails or is interrupted, the writer refuses commits until another reset returns.
        """
        barrier_count = self._add_barrier()
        self._running_reset_count += 1
        try:
            end_lsn = self._request_reset(timeout)
        except BaseException:
            self._barrier_count += 1  # A later reset may have cleared this one's barrier.
            raise
        finally:
            self._running_reset_count -= 1
        self._clear_barriers(barrier_count)
        return end_lsn

    def advance_checkpoint(
        self, consumer: str, lsn: int, timeout: float = DEFAULT_TIMEOUT, *, log_id: str | None = None
    ) -> None:
        """Like `Client.advance_checkpoint`, but only while the writer holds its name."""
        inputs = encode_text("consumer", consumer), encode_unsigned("lsn", lsn), encode_log_id(log_id)
        self._call_function(library.rwal_advance_writer_checkpoint_on_branch, inputs, timeout,
                            subject=(self._log_key, f"{consumer=}"))

    def _add_barrier(self) -> int:
        self._barrier_count += 1
        return self._barrier_count

    def _clear_barriers(self, barrier_count: int) -> None:
        if barrier_count > self._cleared_barrier_count:
            self._cleared_barrier_count = barrier_count

    def _request_reset(self, timeout: float) -> int:
        end_lsn = ctypes.c_uint64()
        try:
            self._call_function(library.rwal_reset_writer, (), timeout, end_lsn, subject=self._name_subject)
        except Error as error:
            if error.code == "writer_fenced":
                self._name_subject = None  # The library refuses all later commits, with that reason.
            raise
        return end_lsn.value

    def _submit_commit(
        self, queue: CompletionQueue, commit: PackedCommit, timeout_ns: int, tag: int
    ) -> Refused | None:
        """Returns None if `queue` will receive the outcome."""
        cleared_count = self._cleared_barrier_count
        try:
            deadline_ns = time.monotonic_ns() + timeout_ns
            while self._name_subject is None or (
                self._barrier_count == cleared_count and not self._running_reset_count
            ):
                if queue.try_submit_commit(self._get_handle, commit, timeout_ns, tag):
                    return None
                timeout_ns = deadline_ns - time.monotonic_ns()
        except BaseException:
            self._barrier_count += 1
            raise
        self._get_handle()
        return Refused("predecessor_failed",
                       "a reset or a submission of this named writer has not returned; reset the writer")

    def _release_handle(self, timeout: float) -> None:
        self._idle_queues.clear()
        if self._handle is not None:
            handles, self._handle = [self._handle], None
            if not self._is_inherited():
                close_call = BackgroundCall(partial(_close_writer, handles))
                close_call.start_thread()
                self._close_call = close_call
        if self._close_call is not None and not self._is_inherited():
            self._close_call.wait_until_finished(timeout)
