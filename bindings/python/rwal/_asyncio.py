"""The asyncio forms of the client, writer and reader. Each method is documented on its blocking form.

Outcomes reach the event loop through a completion queue. Other calls run on worker threads, for which neither
a cancelled task nor the end of the loop waits.
"""

import asyncio
import itertools
import os
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import datetime
from functools import partial
from typing import Generic, Self, TypeVar
from weakref import WeakValueDictionary

from ._calls import BackgroundCall, Value
from ._client import Client
from ._cluster import DEFAULT_CREATE_TIMEOUT, Cluster
from ._completion_queue import CompletionQueue, pack_commit
from ._handle import Resource, is_interruption
from ._library import encode_timeout
from ._reader import Reader
from ._types import DEFAULT_TIMEOUT, ActiveInstance, ClientOptions, Commit, Error, LogInfo, Outcome
from ._writer import Writer

BlockingResource = TypeVar("BlockingResource", bound=Resource)

_MAX_REQUEST_THREADS = 64
_commit_tags = itertools.count()
_request_semaphores: WeakValueDictionary[asyncio.AbstractEventLoop, asyncio.Semaphore] = WeakValueDictionary()


async def _run_in_thread(function: Callable[[], Value]) -> Value:
    loop = asyncio.get_running_loop()
    finished: asyncio.Future[None] = loop.create_future()

    def complete_future() -> None:
        if not finished.cancelled():
            finished.set_result(None)

    def notify_loop() -> None:
        with suppress(RuntimeError):  # The loop is closed.
            loop.call_soon_threadsafe(complete_future)

    call = BackgroundCall(function)
    call.start_thread(finished.cancelled, notify_loop)
    try:
        await finished
        return call.take_result()
    finally:
        del call  # A stored traceback must not keep the writer of a cancelled call open.


def _get_request_semaphore() -> asyncio.Semaphore:
    return _request_semaphores.setdefault(asyncio.get_running_loop(), asyncio.Semaphore(_MAX_REQUEST_THREADS))


async def _run_request(
    function: Callable[..., Value], *arguments: object, timeout: float, **keywords: object
) -> Value:
    """The wait for a worker thread counts toward `timeout`."""
    deadline = time.monotonic() + encode_timeout(timeout) / 1e9
    semaphore = _get_request_semaphore()
    try:
        async with asyncio.timeout(deadline - time.monotonic()):
            await semaphore.acquire()
    except TimeoutError:
        raise Error("unavailable", f"{_MAX_REQUEST_THREADS} other calls still run after {timeout=}") from None
    try:
        remaining_time = max(deadline - time.monotonic(), 0)
        return await _run_in_thread(partial(function, *arguments, timeout=remaining_time, **keywords))
    finally:
        semaphore.release()


class _FutureTable:
    """The pending commits of one event loop. They share a completion queue, which has a file descriptor."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.queue = CompletionQueue()
        self.interrupted_tags: set[int] = set()  # Their commits may have an outcome, but have no future.
        self._handled_count = 0  # Of `queue.peek_outcomes()`.
        self._loop = loop
        self._futures: dict[int, asyncio.Future[Outcome]] = {}

    def add_future(self, tag: int) -> asyncio.Future[Outcome]:
        if not self._futures:
            self._loop.add_reader(self.queue, self.complete_futures)
        future = self._futures[tag] = self._loop.create_future()
        return future

    def remove_future(self, tag: int) -> None:
        self._futures.pop(tag, None)
        if not self._futures:
            self._loop.remove_reader(self.queue)

    def complete_futures(self) -> None:
        try:
            for tag, outcome in self.queue.peek_outcomes()[self._handled_count:]:
                if tag in self._futures and not self._futures[tag].done():
                    self._futures[tag].set_result(outcome)
                # No signal handler runs between these statements, because they make no call.
                self._handled_count += 1
                if tag not in self.interrupted_tags:
                    del self._futures[tag]
                self.interrupted_tags.discard(tag)
            self._handled_count = 0
            self.queue.taken_counts.clear()
            if not self._futures:
                self._loop.remove_reader(self.queue)
        except BaseException:
            # The descriptor no longer shows the remaining outcomes.
            self._loop.call_soon(self.complete_futures)
            raise


# By event loop and process id.
_future_tables: WeakValueDictionary[tuple[object, int], _FutureTable] = WeakValueDictionary()


class AsyncResource(Generic[BlockingResource]):
    def __init__(self, resource: BlockingResource) -> None:
        self._resource = resource

    async def close(self) -> None:
        self._resource._release_handle(0)
        await _run_in_thread(self._resource.close)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        if is_interruption(exception_type):
            self._resource._release_handle(0)
        else:
            await self.close()


class AsyncWriter(AsyncResource[Writer]):
    """Belongs to the event loop that opened it, which refers to it only while outcomes are pending."""

    def __init__(self, writer: Writer) -> None:
        super().__init__(writer)
        self._loop = asyncio.get_running_loop()
        self._tags = _commit_tags
        self._table: _FutureTable | None = None

    def submit_commit(
        self, records: Sequence[bytes], timeout: float = DEFAULT_TIMEOUT
    ) -> asyncio.Future[Outcome]:
        """Submits at once, so commits keep the order of the calls. Cancelling the future withdraws nothing.

        Never blocks: a full client buffer refuses the commit with the reason "overloaded".
        """
        tag = -1
        try:
            table = self._get_table()
            commit, timeout_ns = pack_commit(records), encode_timeout(timeout)
            tag = next(self._tags)
            future = table.add_future(tag)
            if refusal := self._resource._submit_commit(table.queue, commit, timeout_ns, tag):
                future.set_result(refusal)
                table.remove_future(tag)
        except (TypeError, ValueError):
            raise
        except BaseException:
            self._resource._barrier_count += 1
            if self._table is not None and tag >= 0:
                self._table.interrupted_tags.add(tag)
                self._table.remove_future(tag)
            raise
        return future

    def get_start_lsn(self) -> int:
        return self._resource.get_start_lsn()

    async def reset(self, timeout: float = DEFAULT_TIMEOUT) -> int:
        barrier_count = self._resource._add_barrier()
        self._resource._running_reset_count += 1
        try:
            end_lsn = await _run_request(self._resource._request_reset, timeout=timeout)
        except BaseException:
            self._resource._barrier_count += 1
            raise
        finally:
            self._resource._running_reset_count -= 1
        self._resource._clear_barriers(barrier_count)
        return end_lsn

    async def advance_checkpoint(
        self, consumer: str, lsn: int, timeout: float = DEFAULT_TIMEOUT, *, log_id: str | None = None
    ) -> None:
        await _run_request(self._resource.advance_checkpoint, consumer, lsn, timeout=timeout, log_id=log_id)

    async def close(self) -> None:
        """Waits for the outcomes of all submitted commits."""
        await super().close()
        if self._table is not None and not self._resource._is_inherited():
            self._table.complete_futures()
        self._table = None

    def _get_table(self) -> _FutureTable:
        self._resource._get_handle()  # A child of `fork` must not change the selector of its parent.
        if self._table is None:
            key = self._loop, os.getpid()
            self._table = _future_tables[key] = _future_tables.get(key) or _FutureTable(self._loop)
        return self._table


class AsyncReader(AsyncResource[Reader]):
    """Cancelling a read loses no commit."""

    async def read_commits(self, timeout: float = DEFAULT_TIMEOUT) -> list[Commit]:
        await self._receive_commits(timeout)
        return self._resource._take_commits()

    async def get_start_lsn(self, timeout: float = DEFAULT_TIMEOUT) -> int:
        return await _run_request(self._resource.get_start_lsn, timeout=timeout)

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Commit:
        while self._resource._needs_commits():
            await self._receive_commits(DEFAULT_TIMEOUT)
        for commit in self._resource:
            return commit
        raise StopAsyncIteration

    async def _receive_commits(self, timeout: float) -> None:
        # A read at the tail blocks for its whole timeout, so it does not count toward _MAX_REQUEST_THREADS.
        await _run_in_thread(partial(self._resource._receive_commits, timeout))


class AsyncClient(AsyncResource[Client]):
    @classmethod
    async def connect(cls, options: ClientOptions, timeout: float = DEFAULT_TIMEOUT) -> Self:
        return cls(await _run_request(Client.connect, options, timeout=timeout))

    async def open_writer(
        self, name: str = "", *, progress_timeout: float | None = None, timeout: float = DEFAULT_TIMEOUT
    ) -> AsyncWriter:
        return AsyncWriter(await _run_request(self._resource.open_writer, name, refuses_when_buffer_full=True,
                                              progress_timeout=progress_timeout, timeout=timeout))

    async def open_reader(
        self,
        from_lsn: int | None = None,
        to_lsn: int | None = None,
        node: str = "",
        *,
        from_time: datetime | str | None = None,
        log_id: str | None = None,
    ) -> AsyncReader:
        async with _get_request_semaphore():
            return AsyncReader(await _run_in_thread(partial(
                self._resource.open_reader, from_lsn, to_lsn, node, from_time=from_time, log_id=log_id)))

    async def get_log_id(self, timeout: float = DEFAULT_TIMEOUT) -> str:
        return await _run_request(self._resource.get_log_id, timeout=timeout)

    async def check_position(self, lsn: int, log_id: str | None, timeout: float = DEFAULT_TIMEOUT) -> None:
        await _run_request(self._resource.check_position, lsn, log_id, timeout=timeout)

    async def get_commit_lsn(self, timeout: float = DEFAULT_TIMEOUT) -> int:
        return await _run_request(self._resource.get_commit_lsn, timeout=timeout)

    async def resolve_commit(
        self, commit_id: str, timeout: float = DEFAULT_TIMEOUT, *, log_id: str | None = None
    ) -> Outcome:
        return await _run_request(self._resource.resolve_commit, commit_id, timeout=timeout, log_id=log_id)

    async def advance_checkpoint(
        self, consumer: str, lsn: int, timeout: float = DEFAULT_TIMEOUT, *, log_id: str | None = None
    ) -> range:
        return await _run_request(self._resource.advance_checkpoint, consumer, lsn, timeout=timeout,
                                  log_id=log_id)

    async def remove_consumer(self, consumer: str, timeout: float = DEFAULT_TIMEOUT) -> None:
        await _run_request(self._resource.remove_consumer, consumer, timeout=timeout)

    async def list_consumers(self, timeout: float = DEFAULT_TIMEOUT) -> dict[str, int]:
        return await _run_request(self._resource.list_consumers, timeout=timeout)

    async def get_active_instance(
        self, engine: str, timeout: float = DEFAULT_TIMEOUT
    ) -> ActiveInstance | None:
        return await _run_request(self._resource.get_active_instance, engine, timeout=timeout)

    async def wait_for_instance_change(
        self, engine: str, previous: ActiveInstance | None, timeout: float = DEFAULT_TIMEOUT
    ) -> ActiveInstance | None:
        # The call can block for its whole timeout, so it does not count toward _MAX_REQUEST_THREADS.
        wait_for_change = partial(self._resource.wait_for_instance_change, engine, previous, timeout)
        return await _run_in_thread(wait_for_change)

    def is_checkpoint_requested(self) -> bool:
        return self._resource.is_checkpoint_requested()

    def list_lagging_consumers(self) -> list[str]:
        return self._resource.list_lagging_consumers()


class AsyncCluster(AsyncResource[Cluster]):
    @classmethod
    async def connect(cls, options: ClientOptions, timeout: float = DEFAULT_TIMEOUT) -> Self:
        return cls(await _run_request(Cluster.connect, options, timeout=timeout))

    async def open_log(self, log_name: str, timeout: float = DEFAULT_TIMEOUT) -> AsyncClient:
        return AsyncClient(await _run_request(self._resource.open_log, log_name, timeout=timeout))

    async def create_log(
        self, log_name: str, timeout: float = DEFAULT_CREATE_TIMEOUT, *, log_budget: int = 0,
        primary_rack: str = ""
    ) -> AsyncClient:
        return AsyncClient(await _run_request(self._resource.create_log, log_name, timeout=timeout,
                                              log_budget=log_budget, primary_rack=primary_rack))

    async def list_logs(self, timeout: float = DEFAULT_TIMEOUT) -> list[LogInfo]:
        return await _run_request(self._resource.list_logs, timeout=timeout)
