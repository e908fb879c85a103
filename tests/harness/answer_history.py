"""A history of the answers of clients and commands, one JSON event per line. See answer_checker.py."""

import json
import subprocess
import time
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from deployment import JsonObject, parse_json_lines

STATUS_FIELDS = ("log_id", "commit_lsn", "archived_lsn", "writable", "can_fail_over")


def compute_digest(entries: Iterable[tuple[int, int]], initial_digest: int = 0) -> int:
    """Each of `entries` is an lsn and the value of its commit."""
    return (initial_digest + sum(value * (2 * lsn + 1) for lsn, value in entries)) % 2**64


def parse_time_ns(text: str) -> int:
    """`text` is a time that `rwal read --show-time` has printed."""
    seconds, nanoseconds = text.removesuffix("Z").split(".")
    return int(datetime.fromisoformat(f"{seconds}Z").timestamp()) * 10**9 + int(nanoseconds)


@dataclass
class AnswerHistory:
    """Several processes may append to one `path`."""

    path: Path
    log: str
    client: str

    def add_event(self, kind: str, **fields: object) -> None:
        now = time.monotonic()
        event = {"kind": kind, "log": self.log, "client": self.client, "start": now, "end": now, **fields}
        with self.path.open("ab", buffering=0) as file:
            file.write(f"{json.dumps(event)}\n".encode())

    def add_command(self, name: str, result: subprocess.CompletedProcess[str],
                    must_succeed: bool | None = None) -> None:
        """A `must_succeed` of False means that the command must fail."""
        self.add_event("command", name=name, exit_status=result.returncode, must_succeed=must_succeed,
                       message=result.stderr[-500:])

    def add_printed_commits(self, output: str, **fields: object) -> None:
        """`output` is that of `rwal read`."""
        entries = [(commit["lsn"], int(commit["records"][0]),
                    commit.get("time") and parse_time_ns(commit["time"]))
                   for commit in parse_json_lines(output)]
        self.add_event("read", entries=entries, **fields)

    def load_events(self) -> list[JsonObject]:
        return parse_json_lines(self.path.read_text()) if self.path.exists() else []
