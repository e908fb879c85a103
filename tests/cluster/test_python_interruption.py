"""Signals, cancellation, fork and dropped references in the Python package."""

import asyncio
import functools
import gc
import multiprocessing
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from resource import RLIMIT_NOFILE, setrlimit

import pytest

import rwal
from deployment import NODES, TIMEOUT_SECONDS, wait_until

TIMEOUT = 30.0
# A call with this timeout fails its test unless the interruption ends it.
UNREACHED_TIMEOUT = 3600.0


def run_in_child(function):
    process = multiprocessing.get_context("fork").Process(target=function)
    process.start()
    process.join(TIMEOUT_SECONDS)
    exit_status = process.exitcode
    process.kill()
    assert exit_status == 0, f"exit_status={exit_status}, where None is a timeout"


def isolate_process(test):
    """Keeps the test's signal handlers out of pytest, and turns a deadlock into a failure."""
    @functools.wraps(test)
    def run_test(**fixtures):
        run_in_child(functools.partial(test, **fixtures))
    return run_test


@pytest.fixture
def connect(deployment, config_path):
    def connect_client(timeout=TIMEOUT, **options):
        return rwal.Client.connect(rwal.ClientOptions(config_path=config_path, **options), timeout)

    yield connect_client
    deployment.signal_nodes(signal.SIGCONT, *NODES)


@contextmanager
def pause_nodes(deployment):
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    yield
    deployment.signal_nodes(signal.SIGCONT, *NODES)


@contextmanager
def expect_interruption():
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, 0.15)
        try:
            yield
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)


def count_entries(directory_name):
    return len(os.listdir(f"/proc/self/{directory_name}"))


def read_payloads(client):
    return [commit.records[0] for commit in client.open_reader(to_lsn=client.get_commit_lsn(TIMEOUT))]


@isolate_process
def test_reader_returns_each_commit_once_after_signal_during_wait(connect):
    client = connect()
    writer, reader = client.open_writer(), client.open_reader(to_lsn=3)
    writer.commit_records([b"1"], TIMEOUT)
    lsns = [next(reader).lsn]

    def signal_and_commit():
        wait_until(lambda: reader._receive_lock.locked())
        os.kill(os.getpid(), signal.SIGINT)
        list(writer.commit_all([[b"2"], [b"3"]], TIMEOUT))

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with ThreadPoolExecutor() as executor, pytest.raises(KeyboardInterrupt):
        executor.submit(signal_and_commit)
        reader.read_commits(UNREACHED_TIMEOUT)
    assert lsns + [commit.lsn for commit in reader] == [1, 2, 3]


@pytest.mark.parametrize("reads_lists", [False, True])
@isolate_process
def test_reader_returns_each_commit_once_under_repeated_signals(connect, reads_lists):
    client, commit_count = connect(), 30_000
    list(client.open_writer().commit_all([[b"a"]] * commit_count, TIMEOUT))
    reader = client.open_reader(to_lsn=commit_count)
    interrupted_lines = []

    def interrupt_package(_signal_number, frame):
        if frame.f_globals["__name__"].startswith("rwal."):
            interrupted_lines.append(frame.f_lineno)
            raise KeyboardInterrupt

    signal.signal(signal.SIGALRM, interrupt_package)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    commits = []
    while not commits or commits[-1].lsn < commit_count:
        with suppress(KeyboardInterrupt):
            commits += reader.read_commits(TIMEOUT) if reads_lists else [next(reader)]
    signal.setitimer(signal.ITIMER_REAL, 0)
    assert interrupted_lines
    assert [commit.lsn for commit in commits] == list(range(1, commit_count + 1))


@isolate_process
def test_signal_ends_each_wait_and_later_calls_take_effect_last(connect, deployment):
    client = connect(max_buffered_bytes=1500)
    writer, reader = client.open_writer("engine", timeout=TIMEOUT), client.open_reader()
    reset_writer = client.open_writer("reset", timeout=TIMEOUT)
    closed_writer = connect().open_writer(timeout=TIMEOUT)
    with pause_nodes(deployment):
        for call in (
            connect,
            reader.read_commits,
            client.get_commit_lsn,
            client.list_consumers,
            functools.partial(client.remove_consumer, "audit"),
            functools.partial(client.advance_checkpoint, "audit", 0),
            functools.partial(client.open_writer, "other"),
            reset_writer.reset,
            functools.partial(writer.commit_records, [bytes(1000)]),
            functools.partial(writer.commit_records, [b"blocked" * 140]),
        ):
            with expect_interruption():
                call(timeout=UNREACHED_TIMEOUT)
        with expect_interruption(), closed_writer:
            closed_writer.commit_records([b"pending"], UNREACHED_TIMEOUT)
        with pytest.raises(rwal.Error, match="an earlier call for writer='other' still runs"):
            client.open_writer("other", timeout=0.01)

    other_writer = connect().open_writer("other", timeout=TIMEOUT)
    client.advance_checkpoint("audit", 0, TIMEOUT)
    for failed_writer in writer, reset_writer:
        assert failed_writer.commit_records([b"dependent"], TIMEOUT).reason == "predecessor_failed"
    wait_until(lambda: client.get_commit_lsn(TIMEOUT) == 2)
    assert writer.reset(TIMEOUT) == 2
    assert writer.commit_records([b"next"], TIMEOUT) == rwal.Confirmed(3)
    assert other_writer.commit_records([b"other"], TIMEOUT) == rwal.Confirmed(4)
    assert sorted(read_payloads(client)) == [bytes(1000), b"next", b"other", b"pending"]
    assert client.list_consumers(TIMEOUT) == {"audit": 0}


@isolate_process
def test_commit_after_cancelled_reset_is_refused(connect, deployment):
    async def run_writer():
        writer = rwal.AsyncWriter(connect().open_writer("engine", timeout=TIMEOUT))
        assert await writer.submit_commit([b"first"], TIMEOUT) == rwal.Confirmed(1)
        assert (await writer.submit_commit([], TIMEOUT)).reason == "invalid_argument"
        with pause_nodes(deployment), pytest.raises(TimeoutError):
            await asyncio.wait_for(writer.reset(UNREACHED_TIMEOUT), 1)
        wait_until(lambda: writer.get_start_lsn() == 1)
        outcome = await writer.submit_commit([b"dependent"], TIMEOUT)
        assert isinstance(outcome, rwal.Refused) and outcome.reason == "predecessor_failed"
        assert await writer.reset(TIMEOUT) == 1
        assert await writer.submit_commit([b"next"], TIMEOUT) == rwal.Confirmed(2)

    asyncio.run(run_writer())


@isolate_process
def test_cancellation_ends_event_loop_with_pending_calls(connect, deployment):
    async def use_client(client, writer, reader):
        async with client, writer, reader:
            await asyncio.gather(writer.submit_commit([b"a"], UNREACHED_TIMEOUT),
                                 reader.read_commits(UNREACHED_TIMEOUT),
                                 client.get_commit_lsn(UNREACHED_TIMEOUT))

    async def run_client():
        client = rwal.AsyncClient(connect())
        writer, reader = await client.open_writer(timeout=TIMEOUT), await client.open_reader()
        deployment.signal_nodes(signal.SIGSTOP, *NODES)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(use_client(client, writer, reader), 0.2)

    asyncio.run(run_client())


EXITING_PROGRAM = """
import ctypes, os, sys, threading
import rwal

def report_call(frame, event, _argument):
    if event == "return" and frame.f_code.co_name == "_get_handle" and frame.f_back.f_code.co_name[0] == "<":
        is_calling.set()

client = rwal.Client.connect(rwal.ClientOptions(config_path=sys.argv[1]), 60)
print("connected", flush=True)
os.read(0, 1)
is_calling = threading.Event()
# The worker then keeps the interpreter lock until it is in the library.
sys.setswitchinterval(3600)
threading.setprofile(report_call)
worker = threading.Thread(target=client.list_consumers, args=(3600,), daemon=True)
worker.start()
is_calling.wait()
print(worker.native_id, flush=True)
# These handlers run in reverse order, after the interpreter is finalized.
libc = ctypes.CDLL(None)
libc.__cxa_atexit(libc.getchar, None, None)
libc.__cxa_atexit(libc.close, 1, None)
"""


def test_call_that_is_answered_after_finalization_does_not_crash(connect, deployment, config_path):
    connect().advance_checkpoint("audit", 0, TIMEOUT)
    process = deployment.start_process(
        "env", f"PYTHONPATH={Path(rwal.__file__).parents[1]}", sys.executable, "-c", EXITING_PROGRAM,
        config_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert process.stdout.readline() == b"connected\n"
    with pause_nodes(deployment):
        process.stdin.write(b"\n")
        worker_id = int(process.stdout.read())
    wait_until(lambda: not Path(f"/proc/{process.pid}/task/{worker_id}").exists())
    process.stdin.close()
    assert process.wait(TIMEOUT_SECONDS) == 0


@isolate_process
def test_forked_child_gets_errors_and_does_not_affect_parent(connect):
    resources = {"client": connect()}
    resources["writer"] = resources["client"].open_writer("engine", timeout=TIMEOUT)
    resources["reader"] = resources["client"].open_reader(to_lsn=4)
    list(resources["writer"].commit_all([[b"1"], [b"2"]], TIMEOUT))
    assert next(resources["reader"]).lsn == 1

    def drop_resources():
        resources.clear()
        gc.collect()

    def use_resources():
        client, writer, reader = resources.values()
        for call in (client.get_commit_lsn, client.open_writer, client.open_reader, writer.reset,
                     lambda: writer.commit_records([b"child"]), lambda: next(reader), reader.read_commits):
            with pytest.raises(rwal.Error, match="closed: .* through fork"):
                call()
        for resource in resources.values():
            resource.close()
        assert connect().open_writer().commit_records([b"3"], TIMEOUT) == rwal.Confirmed(3)

    run_in_child(drop_resources)
    run_in_child(use_resources)
    assert resources["writer"].commit_records([b"4"], TIMEOUT) == rwal.Confirmed(4)
    assert [commit.records for commit in resources["reader"]] == [[b"2"], [b"3"], [b"4"]]


@isolate_process
def test_forked_child_keeps_no_connection_of_its_parent(connect):
    def count_sockets():
        return sum(path.is_socket() for path in Path("/proc/self/fd").iterdir())

    def check_socket_count():
        assert count_sockets() == initial_count

    initial_count = count_sockets()
    with connect().open_writer(timeout=TIMEOUT):
        assert count_sockets() > initial_count
        run_in_child(check_socket_count)


@isolate_process
def test_dropped_asyncio_resources_deliver_outcomes_and_leak_nothing(config_path):
    async def use_and_drop_client():
        client = await rwal.AsyncClient.connect(rwal.ClientOptions(config_path=config_path), TIMEOUT)
        futures = [(await client.open_writer()).submit_commit([b"a"], TIMEOUT) for _ in range(200)]
        assert sorted(outcome.lsn for outcome in await asyncio.gather(*futures)) == list(range(1, 201))
        assert (await anext(await client.open_reader())).lsn == 1
        await client.open_writer()

    async def check_counts():
        descriptor_count, thread_count = count_entries("fd"), count_entries("task")
        await use_and_drop_client()
        await asyncio.sleep(0)
        wait_until(lambda: (count_entries("fd"), count_entries("task")) == (descriptor_count, thread_count))

    gc.collect()
    gc.disable()
    asyncio.run(check_counts())


@contextmanager
def interrupt_function(function_name):
    """Raises KeyboardInterrupt at the next entry of that function, as a signal handler can."""
    def check_call(frame, event, _argument):
        if event == "call" and frame.f_code.co_name == function_name:
            raise KeyboardInterrupt

    sys.setprofile(check_call)
    with pytest.raises(KeyboardInterrupt):
        yield


@isolate_process
def test_interruption_before_submission_refuses_successors(connect):
    writer = connect().open_writer("engine", timeout=TIMEOUT)
    for function_name in "commit_all", "pack_commit":
        with interrupt_function(function_name):
            writer.commit_records([b"debit"], TIMEOUT)
        assert writer.commit_records([b"credit"], TIMEOUT).reason == "predecessor_failed"
        writer.reset(TIMEOUT)

    async def run_writer():
        async_writer = rwal.AsyncWriter(writer)
        with interrupt_function("pack_commit"):
            async_writer.submit_commit([b"debit"], TIMEOUT)
        assert (await async_writer.submit_commit([b"credit"], TIMEOUT)).reason == "predecessor_failed"

    asyncio.run(run_writer())


def test_error_of_signal_handler_does_not_shift_outcomes(connect):
    def raise_after_submission(frame, event, _argument):
        if event == "return" and frame.f_code.co_name == "try_submit_commit":
            raise rwal.Error("not_found", "from a signal handler")

    client = connect()
    writer = client.open_writer(timeout=TIMEOUT)
    sys.setprofile(raise_after_submission)
    with pytest.raises(rwal.Error, match="not_found"):
        writer.commit_records([b"interrupted"], TIMEOUT)
    wait_until(lambda: client.get_commit_lsn(TIMEOUT) == 1)
    assert [writer.commit_records([b"next"], TIMEOUT).lsn for _ in range(3)] == [2, 3, 4]


def test_commits_are_refused_until_every_concurrent_reset_has_returned(connect):
    writer = connect().open_writer("engine", timeout=TIMEOUT)

    def let_later_reset_overtake(timeout):
        del writer._request_reset
        writer.reset(timeout)
        assert writer.commit_records([b"early"], TIMEOUT).reason == "predecessor_failed"
        return writer._request_reset(timeout)

    writer._request_reset = let_later_reset_overtake
    writer.reset(TIMEOUT)
    assert writer.commit_records([b"next"], TIMEOUT) == rwal.Confirmed(1)


@isolate_process
def test_interruption_of_event_loop_loses_no_outcome(connect):
    async def submit_commits():
        writer = rwal.AsyncWriter(connect().open_writer(timeout=TIMEOUT))
        futures.extend(writer.submit_commit([b"a"], TIMEOUT) for _ in range(10))
        await asyncio.wait(futures)

    futures, loop = [], asyncio.new_event_loop()
    task = loop.create_task(submit_commits())
    with interrupt_function("decode_outcome"):
        loop.run_until_complete(task)
    loop.run_until_complete(asyncio.wait_for(task, TIMEOUT))
    assert [future.result().lsn for future in futures] == list(range(1, 11))


def test_dropping_a_resource_runs_no_code_that_a_signal_could_interrupt(connect):
    resources = [connect()]
    resources += resources[0].open_writer(timeout=TIMEOUT), resources[0].open_reader()
    resources[1].commit_records([b"a"], TIMEOUT)
    events = []
    sys.setprofile(lambda _frame, event, _argument: events.append(event))
    resources.clear()
    sys.setprofile(None)
    assert "call" not in events


def test_commit_all_yields_outcomes_of_slow_input_and_after_close(connect):
    client = connect()
    writer, outcomes = client.open_writer(timeout=TIMEOUT), []

    def generate_commits():
        for _ in range(50):
            yield [b"a"]
            if outcomes:
                break
            client.get_commit_lsn(TIMEOUT)
            time.sleep(0.01)
        assert outcomes
        yield [b"pending"]
        writer.close()
        yield [b"late"]

    with pytest.raises(rwal.Error, match="closed"):
        for outcome in writer.commit_all(generate_commits(), TIMEOUT):
            outcomes.append(outcome.lsn)
    assert outcomes == list(range(1, client.get_commit_lsn(TIMEOUT) + 1))


@isolate_process
def test_close_waits_for_outcomes_while_another_thread_submits(connect, deployment):
    writer = connect(max_buffered_bytes=1500).open_writer(timeout=TIMEOUT)
    commits, outcomes = [[bytes(1000)]] * 2, []
    with ThreadPoolExecutor() as executor, pause_nodes(deployment):
        executor.submit(outcomes.extend, writer.commit_all(iter(commits.pop, None), TIMEOUT))
        wait_until(lambda: not commits)
        closing = executor.submit(writer.close)
        time.sleep(0.2)
        has_closed_early = closing.done()
    assert not has_closed_early and outcomes == [rwal.Confirmed(1)]


@isolate_process
def test_writers_need_no_file_descriptors(connect):
    async def commit_concurrently():
        return await asyncio.gather(*(rwal.AsyncWriter(writer).submit_commit([b"b"], TIMEOUT)
                                      for writer in writers))

    client = connect()
    writers = [client.open_writer(timeout=TIMEOUT) for _ in range(100)]
    setrlimit(RLIMIT_NOFILE, (count_entries("fd") + 30,) * 2)
    assert [writer.commit_records([b"a"], TIMEOUT).lsn for writer in writers] == list(range(1, 101))
    assert sorted(outcome.lsn for outcome in asyncio.run(commit_concurrently())) == list(range(101, 201))


@isolate_process
def test_asyncio_call_times_out_while_it_waits_for_a_worker(connect, deployment):
    async def run_calls():
        client = rwal.AsyncClient(connect())
        deployment.signal_nodes(signal.SIGSTOP, *NODES)
        tasks = [asyncio.create_task(client.get_commit_lsn(UNREACHED_TIMEOUT)) for _ in range(100)]
        await asyncio.sleep(0)
        with pytest.raises(rwal.Error, match="unavailable"):
            await asyncio.wait_for(client.get_commit_lsn(0.1), TIMEOUT)
        assert not any(task.done() for task in tasks)

    asyncio.run(run_calls())
