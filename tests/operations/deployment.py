"""Starts rwal and the services around it as child processes on loopback."""

import json
import os
import select
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build"
TIMEOUT_SECONDS = 90
# Each pytest worker has 50 ports for `rwal dev`, followed by 10 for one other service.
BASE_PORT = 13500 + 60 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
SERVICE_PORT = BASE_PORT + 50


def wait_until(condition: Callable[[], object]) -> None:
    """Polls `condition`. An OSError counts as false, because a service may not be listening yet."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    last_error = None
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError as error:
            last_error = error
        time.sleep(0.1)
    raise AssertionError(f"the condition is false after {TIMEOUT_SECONDS} s: last_error={last_error}")


class Deployment:
    def __init__(self, directory: Path, exit_stack: ExitStack) -> None:
        self.directory = directory
        self.executable = BUILD_DIRECTORY / "bin/rwal"
        self._exit_stack = exit_stack

    def start_process(self, *command, **options) -> subprocess.Popen:
        process = self._exit_stack.enter_context(subprocess.Popen(command, cwd=self.directory, **options))
        self._exit_stack.callback(process.kill)
        return process

    def start_cluster(self, *options: str) -> None:
        process = self.start_process(
            self.executable, "dev", "--directory=cluster", f"--base-port={BASE_PORT}",
            "--set=log_budget=256MiB", *options, stdout=subprocess.PIPE, text=True)
        self._exit_stack.callback(process.wait)
        self._exit_stack.callback(process.terminate)
        assert any(line.startswith("ready") for line in process.stdout)

    def run_command(self, *arguments: str, input_text: str = "", expected_status: int = 0) -> str:
        """Returns the standard output, followed by the standard error if `expected_status` is nonzero."""
        result = subprocess.run(
            [self.executable, *arguments, "--config=cluster/cluster.toml"], cwd=self.directory,
            input=input_text, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert result.returncode == expected_status, result.stderr + result.stdout[-1000:]
        return result.stdout + result.stderr if expected_status else result.stdout

    def get_status(self) -> dict:
        return json.loads(self.run_command("status", "--json", "--timeout=30s"))

    def kill_node(self, node: str) -> None:
        descriptor = os.pidfd_open(int((self.directory / f"cluster/{node}.pid").read_text()))
        self._exit_stack.callback(os.close, descriptor)
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        select.select([descriptor], [], [], TIMEOUT_SECONDS)

    def append_records(self, records: list[str], expected_status: int = 0) -> str:
        lines = "".join(json.dumps({"records": [record]}) + "\n" for record in records)
        return self.run_command("append", "--timeout=60s", input_text=lines, expected_status=expected_status)

    def read_records(self, *options: str) -> list[str]:
        lines = self.run_command("read", "--timeout=60s", *options).splitlines()
        return [json.loads(line)["records"][0] for line in lines]
