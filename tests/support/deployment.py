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
NODES = ("n1", "n2", "n3")
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
# Each pytest worker has 50 ports for `rwal dev`, followed by 10 for one other service.
BASE_PORT = int(os.environ.get("RWAL_TEST_BASE_PORT", "13500")) + 60 * WORKER_INDEX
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


def format_commit_line(*records: str) -> str:
    return json.dumps({"records": records}) + "\n"


def parse_json_lines(text: str) -> list[dict]:
    return [json.loads(line) for line in text.split("\n") if line]


class Deployment:
    def __init__(self, directory: Path, exit_stack: ExitStack) -> None:
        self.directory = directory
        self.config_path = directory / "cluster/cluster.toml"
        self.executable = BUILD_DIRECTORY / "bin/rwal"
        self._exit_stack = exit_stack

    def start_process(self, *command, **options) -> subprocess.Popen:
        process = self._exit_stack.enter_context(subprocess.Popen(command, cwd=self.directory, **options))
        self._exit_stack.callback(process.kill)
        return process

    def start_cluster(self, *options: str) -> subprocess.Popen:
        process = self.start_process(
            self.executable, "dev", "--directory=cluster", f"--base-port={BASE_PORT}",
            "--set=log_budget=256MiB", *options, stdout=subprocess.PIPE, text=True)
        self._exit_stack.callback(process.wait)
        self._exit_stack.callback(process.terminate)
        assert any(line.startswith("ready") for line in process.stdout)
        return process

    def start_command(self, *arguments: str) -> subprocess.Popen:
        """Starts `rwal` with the cluster's configuration, and with text pipes for its input and output."""
        return self.start_process(self.executable, *arguments, f"--config={self.config_path}",
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def start_node(self, node: str, *options: str) -> subprocess.Popen:
        process = self.start_command("serve", f"--node={node}", *options)
        self.config_path.with_name(f"{node}.pid").write_text(str(process.pid))
        return process

    def run_executable(
        self, *arguments: str, input_text: str = "", expected_status: int | None = 0
    ) -> subprocess.CompletedProcess:
        """Runs `rwal` with exactly `arguments`. An `expected_status` of None accepts any exit status."""
        result = subprocess.run([self.executable, *arguments], cwd=self.directory, input=input_text,
                                capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert expected_status in (None, result.returncode), (
            f"{arguments}: exit_status={result.returncode}\n{result.stderr}{result.stdout[-1000:]}")
        return result

    def run_command(self, *arguments: str, input_text: str = "", expected_status: int | None = 0) -> str:
        """Adds --config. Returns the standard output, then the standard error if a failure is expected."""
        result = self.run_executable(*arguments, f"--config={self.config_path}", input_text=input_text,
                                     expected_status=expected_status)
        return result.stdout + result.stderr if expected_status else result.stdout

    def get_status(self) -> dict:
        return json.loads(self.run_command("status", "--json", "--timeout=30s"))

    def get_pid(self, process_name: str) -> int:
        return int(self.config_path.with_name(f"{process_name}.pid").read_text())

    def signal_nodes(self, signal_number: int, *nodes: str) -> None:
        for node in nodes:
            os.kill(self.get_pid(node), signal_number)

    def kill_node(self, node: str, signal_number: int = signal.SIGKILL) -> None:
        """Returns once the process has exited."""
        descriptor = os.pidfd_open(self.get_pid(node))
        self._exit_stack.callback(os.close, descriptor)
        signal.pidfd_send_signal(descriptor, signal_number)
        assert select.select([descriptor], [], [], TIMEOUT_SECONDS)[0], f"node={node} has not exited"

    def append_records(self, records: list[str], expected_status: int | None = 0) -> str:
        lines = "".join(map(format_commit_line, records))
        return self.run_command("append", "--timeout=60s", input_text=lines, expected_status=expected_status)

    def read_records(self, *options: str) -> list[str]:
        commits = parse_json_lines(self.run_command("read", "--timeout=60s", *options))
        return [commit["records"][0] for commit in commits]
