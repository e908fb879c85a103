"""Records what clients send and receive with rwal-promises, and checks it against docs/guarantees.md."""

import base64
import json
import os
import select
import shutil
import struct
import subprocess
import sys
import time
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from deployment import SOURCE_DIRECTORY, TIMEOUT_SECONDS, Deployment, JsonObject, parse_json_lines, wait_until

# The layout of `Event` in history.h: zeros, which select kOutage, and then start_ns and end_ns.
OUTAGE_EVENT = struct.Struct("=32xqq")
# The same layout: kind, stream, sequence, lsn, digest, start_ns and end_ns.
STREAM_EVENT = struct.Struct("=B3xIQQQqq")
OUTCOME, STREAM_END = 1, 3
COMMAND_STREAM = 2**32 - 1


def compute_commit_digest(records: Sequence[bytes]) -> int:
    digest = len(records)
    for record in records:
        digest = (digest * 0x9e3779b97f4a7c15 + zlib.crc32(record)) % 2**64
    return digest


def append_recorded_commits(deployment: Deployment, commit_count: int, record_bytes: int) -> None:
    """Starts the history with `rwal append`, for a release that the recorder cannot connect to."""
    commits = [(struct.pack("=QQ", COMMAND_STREAM, sequence), os.urandom(record_bytes))
               for sequence in range(commit_count)]
    with (deployment.directory / "history").open("ab") as history:
        for sequence, records in enumerate(commits):
            line = json.dumps({"records_base64": [base64.b64encode(record).decode() for record in records]})
            lsn = parse_json_lines(deployment.run_command("append", input_text=f"{line}\n"))[0]["lsn"]
            history.write(STREAM_EVENT.pack(OUTCOME, COMMAND_STREAM, sequence, lsn,
                                            compute_commit_digest(records), *[time.monotonic_ns()] * 2))
        history.write(STREAM_EVENT.pack(STREAM_END, COMMAND_STREAM, commit_count, 0, 0, 0, 0))


class Recorder:
    def __init__(self, deployment: Deployment, *options: str, launcher: Sequence[str] = ()) -> None:
        """Loads the log, and returns once each node's reader has received a commit.

        `options` are those of `rwal-promises record`.
        """
        self._deployment = deployment
        self._program = deployment.executable.with_name("rwal-promises")
        self._history_path = deployment.directory / "history"
        self._log_path = deployment.config_path.with_name("recorder.log")
        self._status = deployment.get_status()
        self._process = deployment.start_service(
            "recorder", *launcher, self._program, "record", f"--config={deployment.config_path}",
            f"--history={self._history_path}", "--timeout=60s",
            *(f"--node={entry['node']}" for entry in self._status["nodes"]), *options)
        wait_until(lambda: "recording" in self._log_path.read_text() or self._process.poll() is not None)
        self.assert_running()

    def assert_running(self) -> None:
        assert self._process.poll() is None, self._describe_exit()

    @contextmanager
    def record_outage(self) -> Iterator[None]:
        """Records that at most one node can flush during the block."""
        start_ns = time.monotonic_ns()
        yield
        with self._history_path.open("ab") as history:
            history.write(OUTAGE_EVENT.pack(start_ns, time.monotonic_ns()))

    @contextmanager
    def record_python_readers(self) -> Iterator[None]:
        """Adds the readers of python_readers.py. At the end of the block they read to the end of the log."""
        processes = [self._deployment.start_process(
            "env", f"PYTHONPATH={SOURCE_DIRECTORY}/bindings/python", sys.executable,
            Path(__file__).with_name("python_readers.py"), self._deployment.config_path, self._history_path,
            node, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            for node in ("", *(entry["node"] for entry in self._status["nodes"]))]
        for process in processes:
            assert process.stdout and select.select([process.stdout], [], [], TIMEOUT_SECONDS)[0]
            assert process.stdout.readline() == b"recording\n"
        yield
        for process in processes:
            process.communicate(timeout=TIMEOUT_SECONDS)
            assert process.returncode == 0, f"python_readers.py has exit_status={process.returncode}"

    def record_disk(self, member: str) -> None:
        """Records the commits on the disk of `member`. Both members must be stopped."""
        copy = self._deployment.directory / "disk-copy"
        shutil.copytree(self._deployment.get_data_directory(member), copy)
        self._deployment.run_program(
            self._program, "scan", f"--history={self._history_path}", f"--directory={copy}",
            f"--log-id={int(self._status['log_id'], 16)}", f"--log-budget={self._status['log_budget']}")
        shutil.rmtree(copy)

    def stop_recording(self, timeout_seconds: float) -> None:
        """Waits until each commit is resolved and each reader has reached the end of the log."""
        self.assert_running()
        self._process.terminate()
        assert self._process.wait(timeout_seconds) == 0, self._describe_exit()

    def check_history(self, has_archive: bool, timeout_tolerance: str) -> JsonObject:
        """Returns the report of `rwal-promises check`."""
        result = self._deployment.run_program(
            self._program, "check", f"--history={self._history_path}", *["--archive"] * has_archive,
            f"--timeout-tolerance={timeout_tolerance}", expected_status=None, timeout_seconds=None)
        assert result.stdout, f"the checker has exit_status={result.returncode}: {result.stderr}"
        report: JsonObject = json.loads(result.stdout)
        return report

    def _describe_exit(self) -> str:
        return f"the recorder has exit_status={self._process.returncode}: {self._log_path.read_text()}"
