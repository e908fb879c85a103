"""Runs instances of tool/balance_engine.cpp, and checks their output against the log."""

import itertools
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import rwal
from deployment import BUILD_DIRECTORY, TIMEOUT_SECONDS, Deployment, parse_json_lines, wait_until

COMMIT_TAG = "balances/1"
SHARED_ACCOUNT_COUNT = 4
OTHER_WRITER_ID = "other"

# The fields of one output line.
Event = list[str]
# The lsn, id, account and balance of one commit.
Change = tuple[int, str, int, int]


class BalanceInstance:
    """One instance. Its checkpoint and its events outlast its processes."""

    def __init__(self, deployment: Deployment, name: str, thread_count: int = 6,
                 commit_prefix: str = COMMIT_TAG, apply_delay_us: int = 0) -> None:
        self.name = name
        self._deployment = deployment
        self._arguments = (name, str(thread_count), commit_prefix, str(apply_delay_us))
        self._start_count = 0
        self.start_process()

    def start_process(self) -> None:
        self._start_count += 1
        self._output_path = self._deployment.directory / f"{self.name}.{self._start_count}.events"
        with self._output_path.open("w") as output:
            self.process = self._deployment.start_process(
                BUILD_DIRECTORY / "bin/rwal-balance-engine", self._deployment.config_path, *self._arguments,
                stdout=output, stderr=subprocess.PIPE, text=True)

    def list_events(self, kind: str) -> list[Event]:
        """Returns those of the current process."""
        return parse_events(self._output_path.read_text(), kind)

    def wait_for_events(self, kind: str, count: int = 1) -> list[Event]:
        wait_until(lambda: self.process.poll() is not None or len(self.list_events(kind)) >= count)
        assert self.process.returncode is None, self.wait_for_exit()
        return self.list_events(kind)

    def wait_for_exit(self) -> str:
        """Returns the standard error."""
        return str(self.process.communicate(timeout=TIMEOUT_SECONDS)[1])

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait(TIMEOUT_SECONDS)


def parse_events(text: str, kind: str = "") -> list[Event]:
    """Omits a partial last line."""
    return [line.split() for line in text.split("\n")[:-1] if line.startswith(kind)]


def read_events(deployment: Deployment) -> list[Event]:
    return [event for path in deployment.directory.glob("*.events")
            for event in parse_events(path.read_text())]


def read_changes(deployment: Deployment) -> list[Change]:
    changes = []
    for commit in parse_json_lines(deployment.run_command("read", "--timeout=60s")):
        change_id, account, balance = commit["records"][1].split()
        changes.append((commit["lsn"], change_id, int(account), int(balance)))
    return changes


@contextmanager
def run_other_writer(deployment: Deployment, rate: int) -> Iterator[None]:
    """Commits with the engine's prefix, `rate` times per second, to the account that no instance changes."""
    def generate_commits() -> Iterator[list[bytes]]:
        start_time = time.monotonic()
        for index in itertools.count():
            if stopped.wait(start_time + index / rate - time.monotonic()):
                return
            yield [COMMIT_TAG.encode(), f"{OTHER_WRITER_ID}-{index} {SHARED_ACCOUNT_COUNT} {index}".encode()]

    def offer_commits() -> None:
        options = rwal.ClientOptions(config_path=deployment.config_path)
        with rwal.Client.connect(options, TIMEOUT_SECONDS) as client:
            commits = generate_commits()
            # A writer refuses all commits after a failed one, so each second has a new writer.
            while not stopped.is_set():
                with suppress(rwal.Error), client.open_writer() as writer:
                    list(writer.commit_all(itertools.islice(commits, rate)))

    stopped = threading.Event()
    with ThreadPoolExecutor() as executor:
        result = executor.submit(offer_commits)
        try:
            yield
        finally:
            stopped.set()
        result.result()


def check_history(changes: list[Change], events: list[Event]) -> None:
    """Requires that no increment is lost, that each state is the log's, and that each result is true."""
    balances = [0] * (SHARED_ACCOUNT_COUNT + 1)
    states = {}
    lsns: dict[str, int] = {}
    for commit_count, (lsn, change_id, account, balance) in enumerate(changes, 1):
        assert lsns.setdefault(change_id, lsn) == lsn, f"duplicate commit: {change_id=} {lsn=}"
        assert account == SHARED_ACCOUNT_COUNT or balance == balances[account] + 1, (
            f"stale read: {lsn=} {change_id=} sets {balance=} after balance={balances[account]}")
        balances[account] = balance
        states[lsn] = [commit_count, *balances]
    for kind, key, *values in events:
        if kind == "state":
            expected = states.get(int(key))
            assert list(map(int, values)) == expected, f"wrong state: lsn={key} has {values}, {expected=}"
        elif kind == "confirmed":
            assert lsns.get(key) == int(values[0]), f"lost commit: id={key} was confirmed at lsn={values[0]}"
        elif kind == "failed" and values != ["outcome_unknown"]:
            assert key not in lsns, f"false refusal: id={key} got {values[0]}, but has lsn={lsns[key]}"
