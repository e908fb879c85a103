"""Reads the log until the end of standard input, then prints the events of client_history.py.

Usage: read_recorder.py CONFIG_PATH {consumer|NODE}
"""

import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from client_history import Checkpoint, EndQuery, Read, TrimmedRead, Violation, compute_digest, print_event
from rwal import Client, ClientOptions, Error


class RecordedReader:
    def __init__(self, client: Client, from_lsn: int, node: str = "") -> None:
        self.next_lsn = from_lsn
        self.has_failed = False
        self._reader = client.open_reader(from_lsn, node=node)

    def record_read(self, timeout: float = 0.1) -> None:
        try:
            commits = self._reader.read_commits(timeout)
        except Error as error:
            if error.code == "trimmed":
                self._record_failure(TrimmedRead(self.next_lsn, time.monotonic()))
            elif error.code != "unavailable":
                self._record_failure(Violation("reader_error", f"lsn={self.next_lsn}: {error}"))
            return
        end_time = time.monotonic()
        lsns = [commit.lsn for commit in commits]
        if lsns != list(range(self.next_lsn, self.next_lsn + len(commits))):
            self._record_failure(Violation("reader_error", f"{lsns=}, expected those from {self.next_lsn}"))
        elif commits:
            digests = [compute_digest(commit.records) for commit in commits]
            print_event(Read(self.next_lsn, digests, end_time))
            self.next_lsn += len(commits)

    def read_through(self, last_lsn: int) -> None:
        while self.next_lsn <= last_lsn and not self.has_failed:
            self.record_read()

    def follow_tail(self, stop_request: threading.Event) -> None:
        while not stop_request.is_set() and not self.has_failed:
            self.record_read()

    def _record_failure(self, event: TrimmedRead | Violation) -> None:
        print_event(event)
        self.has_failed = True


class ReadRecorder:
    """Each public method returns after `stop_request`, once it has read to the end of the log."""

    def __init__(self, options: ClientOptions, stop_request: threading.Event) -> None:
        self._client = Client.connect(options, timeout=60)
        self._stop_request = stop_request

    def record_node_reader(self, node: str) -> None:
        reader = RecordedReader(self._client, 1, node)
        reader.follow_tail(self._stop_request)
        while not self._stop_request.wait(0.01):
            reader = RecordedReader(self._client, self._query_commit_lsn() + 1, node)
            reader.follow_tail(self._stop_request)
        reader.read_through(self._query_commit_lsn())

    def record_consumer(self) -> None:
        """Reads each commit from any node before it releases it. Finally reads the retained log again."""
        reader = RecordedReader(self._client, 1)
        with ThreadPoolExecutor() as executor:
            checkpoint_lsn = executor.submit(self._advance_checkpoints, reader)
            random_reads = executor.submit(self._read_random_lsns, reader)
            reader.follow_tail(self._stop_request)
        random_reads.result()
        end_lsn = self._query_commit_lsn()
        reader.read_through(end_lsn)
        next_lsn = 1
        for from_lsn in 1, checkpoint_lsn.result() + 1:
            reader = RecordedReader(self._client, max(from_lsn, next_lsn))
            reader.read_through(end_lsn)
            next_lsn = reader.next_lsn

    def _query_commit_lsn(self) -> int:
        while True:
            start_time = time.monotonic()
            with suppress(Error):
                commit_lsn = self._client.get_commit_lsn()
                print_event(EndQuery(commit_lsn, start_time, time.monotonic()))
                return commit_lsn
            time.sleep(0.01)

    def _advance_checkpoints(self, reader: RecordedReader) -> int:
        """Returns the lsn of the last attempt."""
        checkpoint = Checkpoint(lsn=0, start_time=0)
        while not self._stop_request.wait(0.1):
            if time.monotonic() - checkpoint.start_time >= 2 or self._client.is_checkpoint_requested():
                checkpoint = Checkpoint(reader.next_lsn - 1, time.monotonic())
                print_event(checkpoint)
                with suppress(Error):
                    self._client.advance_checkpoint("recorder", checkpoint.lsn)
        return checkpoint.lsn

    def _read_random_lsns(self, reader: RecordedReader) -> None:
        generator = random.Random(1)
        while not self._stop_request.wait(1):
            from_lsn = generator.randint(1, reader.next_lsn)
            RecordedReader(self._client, from_lsn).record_read(timeout=1)


def record_reads(config_path: str, role: str) -> None:
    def wait_for_end_of_input() -> None:
        sys.stdin.read()
        stop_request.set()

    stop_request = threading.Event()
    threading.Thread(target=wait_for_end_of_input).start()
    recorder = ReadRecorder(ClientOptions(config_path=config_path), stop_request)
    if role == "consumer":
        recorder.record_consumer()
    else:
        recorder.record_node_reader(role)


if __name__ == "__main__":
    record_reads(*sys.argv[1:])
