"""The completion queue that the blocking writer and the asyncio writer use."""

import ctypes
import select
from array import array
from collections.abc import Callable, Sequence

from ._calls import POLL_INTERVAL, POLL_INTERVAL_NS
from ._handle import Handle
from ._library import CompletionStruct, decode_outcome, library
from ._types import Outcome

# The concatenated records, the array of their sizes, and their count.
PackedCommit = tuple[bytes, bytes, int]


def pack_commit(records: Sequence[bytes]) -> PackedCommit:
    data = b"".join(records)
    sizes = list(map(len, records))
    if sum(sizes) != len(data):
        raise TypeError(f"records has type {type(records).__name__}, expected a sequence of bytes")
    return data, array("L", sizes).tobytes(), len(sizes)


class CompletionQueue(Handle):
    """Receives outcomes without running Python code on a network thread. Dropping it never blocks."""

    def __init__(self) -> None:
        super().__init__(library.rwal_open_completion_queue, library.rwal_detach_completion_queue)
        self._completions = ctypes.POINTER(CompletionStruct)()
        self.taken_counts: list[int] = []  # The length of `_completions`, while they are in use.

    def fileno(self) -> int:
        return int(library.rwal_get_completion_fd(self))

    def try_submit_commit(
        self, get_writer: Callable[[], Handle], commit: PackedCommit, timeout_ns: int, tag: int
    ) -> bool:
        """Returns False, without an effect, if the client buffer stays full for POLL_INTERVAL."""
        # In a variable, the handle could outlive the call in a traceback, and `Writer.close` waits for it.
        arguments = *commit, timeout_ns, POLL_INTERVAL_NS, self, tag
        return bool(library.rwal_try_submit_packed_commit(get_writer(), *arguments))

    def peek_outcomes(self) -> list[tuple[int, Outcome]]:
        """Returns outcomes that have arrived, with their tags: the same until `taken_counts` is cleared."""
        if not self.taken_counts:
            # `map` stores the result without bytecode, so the exception of a signal handler cannot lose it.
            output = ctypes.byref(self._completions)
            self.taken_counts += map(library.rwal_take_completions, [self], [output])
        completions = self._completions[:self.taken_counts[0]]
        return [(completion.tag, decode_outcome(completion.outcome)) for completion in completions]

    def take_outcomes(self) -> list[tuple[int, Outcome]]:
        outcomes = self.peek_outcomes()
        self.taken_counts.clear()
        return outcomes

    def poll_outcomes(self) -> list[tuple[int, Outcome]]:
        """Like `take_outcomes`, after a wait of at most POLL_INTERVAL for the first one."""
        poller = select.poll()
        poller.register(self, select.POLLIN)
        poller.poll(POLL_INTERVAL * 1000)
        return self.take_outcomes()
