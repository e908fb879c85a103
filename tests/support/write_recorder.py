"""The writing clients of history_recorder.py."""

import asyncio
import dataclasses
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from client_history import EndQuery, Event, Resolution, Submission, Violation, compute_digest
from rwal import AsyncClient, AsyncWriter, ClientOptions, Error, Outcome, Unknown
from workload import MIB, WRITER_TIMEOUTS, Workload

RESOLVER_COUNT = 8


class WriteRecorder:
    def __init__(self, options: ClientOptions, stop_request: threading.Event, rate: int) -> None:
        self._rate = rate
        self._workload = Workload()
        self._options = options
        self._stop_request = stop_request
        self._events: list[Event] = []
        self._random = random.Random(1)
        self._unknown_commits: asyncio.Queue[tuple[int, str]] = asyncio.Queue()

    async def record_events(self) -> list[Event]:
        """Returns after `stop_request`, once each commit has an outcome and each unknown one is resolved."""
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(2 * RESOLVER_COUNT))
        # A second outcome of one commit raises KeyError in a callback of AsyncWriter.
        loop.set_exception_handler(
            lambda _loop, context: self._events.append(Violation("outcome_count", repr(context))))
        client = await AsyncClient.connect(self._options, timeout=60)
        small_buffer_client = await AsyncClient.connect(
            dataclasses.replace(self._options, max_buffered_bytes=4 * MIB), timeout=60)
        writers = [await owner.open_writer() for owner in [client] * 4 + [small_buffer_client] * 4]
        async with asyncio.TaskGroup() as tasks:
            resolvers = [tasks.create_task(self._resolve_commits(client)) for _ in range(RESOLVER_COUNT)]
            await asyncio.gather(self._run_anonymous_writers(writers), self._poll_commit_lsn(client),
                                 self._run_named_writer(small_buffer_client))
            await self._unknown_commits.join()
            for resolver in resolvers:
                resolver.cancel()
        return self._events

    def _submit_commit(self, writer: AsyncWriter, label: str, timeout: float) -> None:
        def record_outcome(future: asyncio.Future[Outcome]) -> None:
            submission.end_time = time.monotonic()
            submission.outcome = future.result()
            if isinstance(submission.outcome, Unknown):
                self._unknown_commits.put_nowait((submission.digest, submission.outcome.commit_id))

        records = self._workload.generate_commit()
        submission = Submission(label, compute_digest(records), time.monotonic(), timeout)
        self._events.append(submission)
        writer.submit_commit(records, timeout).add_done_callback(record_outcome)

    async def _run_anonymous_writers(self, writers: list[AsyncWriter]) -> None:
        labels = [f"anonymous-{index}" for index in range(len(writers))]
        start_time = time.monotonic()
        for millisecond, writer_indexes in enumerate(self._workload.generate_arrivals(self._rate)):
            await asyncio.sleep(start_time + millisecond / 1000 - time.monotonic())
            if self._stop_request.is_set():
                break
            for index in writer_indexes:
                self._submit_commit(writers[index], labels[index], WRITER_TIMEOUTS[index])
        for writer in writers:
            await writer.close()

    async def _run_named_writer(self, client: AsyncClient) -> None:
        """Resets the writer or opens its name again, each time with commits in flight."""
        holder: AsyncWriter | None = None
        label = ""
        while not self._stop_request.is_set():
            previous_holder, previous_label = holder, label
            start_time = time.monotonic()
            try:
                if holder and self._random.random() < 0.5:
                    end_lsn = await holder.reset(timeout=0.5)
                else:
                    holder = await client.open_writer("engine", timeout=0.5)
                    end_lsn = holder.get_start_lsn()
            except Error:
                await asyncio.sleep(0.01)
                continue
            label = f"named-{len(self._events)}"
            self._events.append(EndQuery(end_lsn, start_time, time.monotonic(), label))
            if previous_holder and previous_holder is not holder:
                await self._use_fenced_writer(previous_holder, previous_label)
            await self._submit_pipeline(holder, label, self._random.randrange(400))
        if holder:
            await holder.close()

    async def _submit_pipeline(self, writer: AsyncWriter, label: str, commit_count: int) -> None:
        min_timeout = self._random.choice((0.05, 0.5))
        for index in range(commit_count):
            if index % 10 == 1:
                await asyncio.sleep(0.01)
            self._submit_commit(writer, label, min_timeout + self._random.uniform(0, 0.05))

    async def _use_fenced_writer(self, writer: AsyncWriter, label: str) -> None:
        await self._submit_pipeline(writer, label, 5)
        with suppress(Error):
            await writer.advance_checkpoint("fenced", writer.get_start_lsn(), timeout=0.1)
            self._events.append(Violation("fenced_success", f"checkpoint of writer={label}"))
        with suppress(Error):
            await writer.reset(timeout=0.1)
            self._events.append(Violation("fenced_success", f"reset of writer={label}"))
        await writer.close()

    async def _resolve_commits(self, client: AsyncClient) -> None:
        while True:
            digest, commit_id = await self._unknown_commits.get()
            try:
                outcome = await client.resolve_commit(commit_id)
                self._events.append(Resolution(digest, time.monotonic(), outcome))
            except Error:
                await asyncio.sleep(0.01)
                self._unknown_commits.put_nowait((digest, commit_id))
            self._unknown_commits.task_done()

    async def _poll_commit_lsn(self, client: AsyncClient) -> None:
        while not self._stop_request.is_set():
            start_time = time.monotonic()
            with suppress(Error):
                self._events.append(EndQuery(await client.get_commit_lsn(), start_time, time.monotonic()))
            await asyncio.sleep(0.01)
