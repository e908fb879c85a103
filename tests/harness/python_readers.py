"""Reads a log with the Python client until the end of standard input, and appends to its history file.

Usage: python_readers.py CONFIG_PATH HISTORY_PATH NODE

An empty NODE selects any node, and adds reads of random lsns. Prints "recording" once the tail reader has
received a commit. Before the exit, that reader reaches the end of the log.
"""

import random
import struct
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import rwal
from deployment import TIMEOUT_SECONDS
from recorder import compute_commit_digest

# `Event`, `EventKind` and the digests are those of history.h.
EVENT = struct.Struct("=B7xQQQqq")
READ, READER_ERROR, TRIMMED, COMMIT_LSN = range(7, 11)


def compute_range_digest(commits: Sequence[rwal.Commit]) -> int:
    return sum(compute_commit_digest(commit.records) * (2 * commit.lsn + 1) for commit in commits) % 2**64


class PythonReaders:
    def __init__(self, config_path: str, history_path: str) -> None:
        self.stop_request = threading.Event()
        self._options = rwal.ClientOptions(config_path=config_path)
        self._history = open(history_path, "ab", buffering=0)

    def run_tail_reader(self, node: str, first_read: threading.Event) -> None:
        """After a failure, a new reader starts at the end of the log."""
        with rwal.Client.connect(self._options, TIMEOUT_SECONDS) as client:
            next_lsn, final_lsn = 1, None
            reader = client.open_reader(next_lsn, node=node)
            while final_lsn is None or next_lsn <= final_lsn:
                if final_lsn is None and self.stop_request.is_set():
                    final_lsn = self._record_commit_lsn(client)
                elif (commit_count := self._record_read(reader, next_lsn, timeout=0.1)) is None:
                    reader.close()
                    next_lsn = self._record_commit_lsn(client) + 1
                    reader = client.open_reader(next_lsn, node=node)
                elif commit_count:
                    next_lsn += commit_count
                    first_read.set()

    def run_random_reader(self) -> None:
        generator = random.Random(1)
        with rwal.Client.connect(self._options, TIMEOUT_SECONDS) as client:
            while not self.stop_request.wait(1):
                from_lsn = generator.randint(1, self._record_commit_lsn(client) + 1)
                with client.open_reader(from_lsn) as reader:
                    self._record_read(reader, from_lsn, timeout=1)

    def _record_commit_lsn(self, client: rwal.Client) -> int:
        while True:
            start_ns = time.monotonic_ns()
            with suppress(rwal.Error):
                commit_lsn = client.get_commit_lsn()
                self._add_event(COMMIT_LSN, commit_lsn, start_ns=start_ns)
                return commit_lsn
            time.sleep(0.01)

    def _record_read(self, reader: rwal.Reader, next_lsn: int, timeout: float) -> int | None:
        """Returns the number of commits, or None if `reader` cannot continue."""
        try:
            commits = reader.read_commits(timeout)
        except rwal.Error as error:
            if error.code == "unavailable":
                return 0
            print(f"read at lsn={next_lsn} failed: {error}", file=sys.stderr)
            self._add_event(TRIMMED if error.code == "trimmed" else READER_ERROR, next_lsn)
            return None
        if any(commit.lsn != lsn for lsn, commit in enumerate(commits, next_lsn)):
            self._add_event(READER_ERROR, next_lsn)
            return None
        if commits:
            self._add_event(READ, commits[-1].lsn, first_lsn=next_lsn, digest=compute_range_digest(commits))
        return len(commits)

    def _add_event(self, kind: int, lsn: int, first_lsn: int = 0, digest: int = 0, start_ns: int = 0) -> None:
        self._history.write(EVENT.pack(kind, first_lsn, lsn, digest, start_ns, time.monotonic_ns()))


def record_reads(config_path: str, history_path: str, node: str) -> None:
    readers, first_read = PythonReaders(config_path, history_path), threading.Event()
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(readers.run_tail_reader, node, first_read)]
        if not node:
            futures.append(executor.submit(readers.run_random_reader))
        if first_read.wait(TIMEOUT_SECONDS):
            print("recording", flush=True)
            sys.stdin.read()
        readers.stop_request.set()
    for future in futures:
        future.result()


if __name__ == "__main__":
    record_reads(*sys.argv[1:])
