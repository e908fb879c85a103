"""The asyncio forms of the client, writer and reader. Each method is documented on its blocking form.

Outcomes reach the event loop through a completion queue. Other calls run in the loop's default executor.
"""

import asyncio
import itertools
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Generic, Self, TypeVar

from ._client import Client
from ._handle import Resource
from ._reader import Reader
from ._types import DEFAULT_TIMEOUT, ClientOptions, Commit, Outcome
from ._writer import CompletionQueue, Writer

BlockingResource = TypeVar("BlockingResource", bound=Resource)


class AsyncResource(Generic[BlockingResource]):
    def __init__(self, resource: BlockingResource) -> None:
        self._resource = resource

    async def close(self) -> None:
        await asyncio.to_thread(self._resource.close)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()


class AsyncWriter(AsyncResource[Writer]):
    """Belongs to the event loop that opened it."""

    def __init__(self, writer: Writer) -> None:
        super().__init__(writer)
        self._loop = asyncio.get_running_loop()
        self._futures: dict[int, asyncio.Future[Outcome]] = {}
        self._tags = itertools.count()
        self._queue = CompletionQueue()
        self._loop.add_reader(self._queue, self._complete_futures)

    def submit_commit(
        self, records: Sequence[bytes], timeout: float = DEFAULT_TIMEOUT
    ) -> asyncio.Future[Outcome]:
        """Submits at once, so commits keep the order of the calls. Cancelling the future withdraws nothing.

        Never blocks: a full client buffer refuses the commit with the reason "overloaded".
        """
        tag = next(self._tags)
        self._queue.submit_commit(self._resource, records, timeout, tag)
        future = self._futures[tag] = self._loop.create_future()
        return future

    def get_start_lsn(self) -> int:
        return self._resource.get_start_lsn()

    async def reset(self, timeout: float = DEFAULT_TIMEOUT) -> int:
        return await asyncio.to_thread(self._resource.reset, timeout)

    async def advance_checkpoint(self, consumer: str, lsn: int, timeout: float = DEFAULT_TIMEOUT) -> None:
        await asyncio.to_thread(self._resource.advance_checkpoint, consumer, lsn, timeout)

    async def close(self) -> None:
        """Waits for the outcomes of all submitted commits."""
        await super().close()
        if self._futures:
            await asyncio.wait(self._futures.values())
        if self._queue._handle is not None:
            self._loop.remove_reader(self._queue)
            self._queue.close()

    def _complete_futures(self) -> None:
        for tag, outcome in self._queue.take_outcomes():
            future = self._futures.pop(tag)
            if not future.cancelled():
                future.set_result(outcome)


class AsyncReader(AsyncResource[Reader]):
    """Cancelling a read loses no commit."""

    def __init__(self, reader: Reader) -> None:
        super().__init__(reader)
        # A read at the tail blocks for its whole timeout, which would exhaust the default executor.
        self._executor = ThreadPoolExecutor(max_workers=1)

    async def read_commits(self, timeout: float = DEFAULT_TIMEOUT) -> list[Commit]:
        await self._receive_commits(timeout)
        return self._resource._take_commits()

    async def close(self) -> None:
        await super().close()
        self._executor.shutdown(wait=False)

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Commit:
        while self._resource._needs_commits():
            await self._receive_commits(DEFAULT_TIMEOUT)
        for commit in self._resource:
            return commit
        raise StopAsyncIteration

    async def _receive_commits(self, timeout: float) -> None:
        self._resource._get_handle()  # Raises if the reader is closed.
        await asyncio.wrap_future(self._executor.submit(self._resource._receive_commits, timeout))


class AsyncClient(AsyncResource[Client]):
    @classmethod
    async def connect(cls, options: ClientOptions, timeout: float = DEFAULT_TIMEOUT) -> Self:
        return cls(await asyncio.to_thread(Client.connect, options, timeout))

    async def open_writer(self, name: str = "", *, timeout: float = DEFAULT_TIMEOUT) -> AsyncWriter:
        writer = await asyncio.to_thread(
            self._resource.open_writer, name, refuses_when_buffer_full=True, timeout=timeout
        )
        return AsyncWriter(writer)

    async def open_reader(
        self, from_lsn: int | None = None, to_lsn: int | None = None, node: str = ""
    ) -> AsyncReader:
        return AsyncReader(await asyncio.to_thread(self._resource.open_reader, from_lsn, to_lsn, node))

    async def get_commit_lsn(self, timeout: float = DEFAULT_TIMEOUT) -> int:
        return await asyncio.to_thread(self._resource.get_commit_lsn, timeout)

    async def resolve_commit(self, commit_id: str, timeout: float = DEFAULT_TIMEOUT) -> Outcome:
        return await asyncio.to_thread(self._resource.resolve_commit, commit_id, timeout)

    async def advance_checkpoint(self, consumer: str, lsn: int, timeout: float = DEFAULT_TIMEOUT) -> range:
        return await asyncio.to_thread(self._resource.advance_checkpoint, consumer, lsn, timeout)

    async def remove_consumer(self, consumer: str, timeout: float = DEFAULT_TIMEOUT) -> None:
        await asyncio.to_thread(self._resource.remove_consumer, consumer, timeout)

    async def list_consumers(self, timeout: float = DEFAULT_TIMEOUT) -> dict[str, int]:
        return await asyncio.to_thread(self._resource.list_consumers, timeout)

    def is_checkpoint_requested(self) -> bool:
        return self._resource.is_checkpoint_requested()
