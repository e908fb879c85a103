"""The blocking writer, and the completion queue that it shares with the asyncio writer."""

import ctypes
import select
from array import array
from collections.abc import Iterable, Iterator, Sequence

from ._handle import Handle, Resource
from ._library import (
    CompletionStruct,
    check_status,
    decode_outcome,
    encode_text,
    encode_timeout,
    encode_unsigned,
    library,
)
from ._types import DEFAULT_TIMEOUT, Outcome

_COMMITS_PER_POLL = 64


class CompletionQueue(Resource):
    """Receives outcomes without running Python code on a network thread."""

    def __init__(self) -> None:
        super().__init__(Handle(library.rwal_open_completion_queue, library.rwal_close_completion_queue))

    def fileno(self) -> int:
        return int(library.rwal_get_completion_fd(self._get_handle()))

    def submit_commit(self, writer: Resource, records: Sequence[bytes], timeout: float, tag: int) -> None:
        data = b"".join(records)
        sizes = list(map(len, records))
        if sum(sizes) != len(data):
            raise TypeError(f"records has type {type(records).__name__}, expected a sequence of bytes")
        library.rwal_submit_packed_commit(
            writer._get_handle(),
            data,
            array("L", sizes).tobytes(),
            len(sizes),
            encode_timeout(timeout),
            self._get_handle(),
            tag,
        )

    def take_outcomes(self) -> list[tuple[int, Outcome]]:
        """Returns the outcomes that have arrived, each with its tag."""
        completions = ctypes.POINTER(CompletionStruct)()
        count = library.rwal_take_completions(self._get_handle(), ctypes.byref(completions))
        return [(completion.tag, decode_outcome(completion.outcome)) for completion in completions[:count]]

    def wait_for_outcomes(self) -> list[tuple[int, Outcome]]:
        poller = select.poll()
        poller.register(self, select.POLLIN)
        poller.poll()
        return self.take_outcomes()


class Writer(Resource):
    """Appends commits, each at most once and in submission order, also across failovers. Thread-safe."""

    def commit_records(self, records: Sequence[bytes], timeout: float = DEFAULT_TIMEOUT) -> Outcome:
        """Appends `records` atomically and returns the outcome within `timeout`."""
        [outcome] = self.commit_all([records], timeout)
        return outcome

    def commit_all(
        self, commits: Iterable[Sequence[bytes]], timeout: float = DEFAULT_TIMEOUT
    ) -> Iterator[Outcome]:
        """Pipelines `commits`, each with `timeout`, and yields their outcomes in the same order.

        It submits ahead of the outcomes. If `commits` raises an exception or holds an invalid item, the
        outcomes of all earlier commits are yielded before the exception propagates.
        """
        with CompletionQueue() as queue:
            outcomes: dict[int, Outcome] = {}
            submitted_count = yielded_count = 0
            failure: Exception | None = None
            try:
                for records in commits:
                    queue.submit_commit(self, records, timeout, submitted_count)
                    submitted_count += 1
                    if submitted_count % _COMMITS_PER_POLL == 0:
                        outcomes.update(queue.take_outcomes())
                    while yielded_count in outcomes:
                        yield outcomes.pop(yielded_count)
                        yielded_count += 1
            except Exception as exception:
                failure = exception
            for index in range(yielded_count, submitted_count):
                while index not in outcomes:
                    outcomes.update(queue.wait_for_outcomes())
                yield outcomes.pop(index)
            if failure is not None:
                raise failure

    def get_start_lsn(self) -> int:
        """Returns the end of the log when this writer was opened or last reset."""
        return int(library.rwal_get_start_lsn(self._get_handle()))

    def reset(self, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Lets a named writer commit again after an outcome other than confirmed. Returns the log's end."""
        end_lsn = ctypes.c_uint64()
        check_status(library.rwal_reset_writer(self._get_handle(), encode_timeout(timeout), end_lsn))
        return end_lsn.value

    def advance_checkpoint(self, consumer: str, lsn: int, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Like `Client.advance_checkpoint`, but only while the writer holds its name."""
        arguments = encode_text("consumer", consumer), encode_unsigned("lsn", lsn), encode_timeout(timeout)
        check_status(library.rwal_advance_writer_checkpoint(self._get_handle(), *arguments))
