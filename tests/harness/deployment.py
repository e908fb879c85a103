"""Starts rwal and the services around it as child processes on loopback."""

import json
import os
import select
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("RWAL_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build")).resolve()
TIMEOUT_SECONDS = 90
NODES = ("n1", "n2", "n3")
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
# Each pytest worker has 50 ports for `rwal dev`, followed by 10 for one other service.
CLUSTER_PORT_COUNT = 50
PORT_COUNT = 60
BASE_PORT = int(os.environ.get("RWAL_TEST_BASE_PORT", "13500")) + PORT_COUNT * WORKER_INDEX
ETCD_PORT_OFFSET = 40
SERVICE_PORT = BASE_PORT + CLUSTER_PORT_COUNT

JsonObject = dict[str, Any]


def wait_until(condition: Callable[[], object], interval_seconds: float = 0.1) -> None:
    """Polls `condition`. An OSError counts as false, because a service may not be listening yet."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    last_error = None
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError as error:
            last_error = error
        time.sleep(interval_seconds)
    raise AssertionError(f"the condition is false after {TIMEOUT_SECONDS} s: last_error={last_error}")


def is_process_stopped(pid: int) -> bool:
    """Also true after an exit. The other threads run until one thread is scheduled and takes a SIGSTOP."""
    states = (path.read_text().rpartition(") ")[2][0] for path in Path(f"/proc/{pid}").glob("task/*/stat"))
    return all(state in "TtXZ" for state in states)


def format_commit_line(*records: str) -> str:
    return json.dumps({"records": records}) + "\n"


def parse_json_lines(text: str) -> list[JsonObject]:
    return [json.loads(line) for line in text.split("\n") if line]


def list_members(status: JsonObject) -> list[str]:
    return [status["primary"], *status["standbys"]]


def get_node_status(status: JsonObject, node: str) -> JsonObject:
    return next(entry for entry in status["nodes"] if entry["node"] == node)


def has_problem(status: JsonObject, text: str) -> bool:
    return any(text in problem["description"] for problem in status["problems"])


class Deployment:
    def __init__(self, directory: Path, exit_stack: ExitStack, base_port: int = BASE_PORT) -> None:
        self.directory = directory
        self.config_path = directory / "cluster/cluster.toml"
        self.executable = BUILD_DIRECTORY / "bin/rwal"
        self.node_executables: dict[str, Path] = {}  # Of the nodes that do not run `executable`.
        self.base_port = base_port
        self._command_prefix: list[str] = []
        self._exit_stack = exit_stack

    def start_process(self, *command: str | Path, **options: Any) -> subprocess.Popen[Any]:
        command = (*self._command_prefix, *command)
        process = self._exit_stack.enter_context(subprocess.Popen(command, cwd=self.directory, **options))
        self._exit_stack.callback(process.kill)
        return process

    def start_cluster(self, *options: str) -> subprocess.Popen[str]:
        process = self.start_process(
            self.executable, "dev", "--directory=cluster", f"--base-port={self.base_port}",
            "--set=log_budget=256MiB", *options, stdout=subprocess.PIPE, text=True)
        self._exit_stack.callback(process.wait)
        self._exit_stack.callback(process.terminate)
        assert process.stdout and any(line.startswith("ready") for line in process.stdout)
        return process

    def start_command(self, *arguments: str) -> subprocess.Popen[str]:
        """Starts `rwal` with the cluster's configuration, and with text pipes for its input and output."""
        return self.start_process(self.executable, *arguments, f"--config={self.config_path}",
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def start_service(self, name: str, *command: str | Path) -> subprocess.Popen[str]:
        """Appends the output to NAME.log and writes NAME.pid, as `rwal dev` does."""
        with self.config_path.with_name(f"{name}.log").open("a") as log:
            process = self.start_process(*command, stdout=log, stderr=log)
        self.config_path.with_name(f"{name}.pid").write_text(str(process.pid))
        return process

    def start_node(self, node: str, *options: str, launcher: Sequence[str] = ()) -> subprocess.Popen[str]:
        """`launcher` is a command that executes its remaining arguments."""
        return self.start_service(node, *launcher, self.node_executables.get(node, self.executable), "serve",
                                  f"--config={self.config_path}", f"--node={node}", *options)

    def run_program(
        self, *command: str | Path, input_text: str = "", expected_status: int | None = 0,
        timeout_seconds: float | None = TIMEOUT_SECONDS
    ) -> subprocess.CompletedProcess[str]:
        """An `expected_status` of None accepts any exit status."""
        result = subprocess.run([*self._command_prefix, *command], cwd=self.directory,
                                input=input_text, capture_output=True, text=True, timeout=timeout_seconds)
        assert expected_status in (None, result.returncode), (
            f"{command}: exit_status={result.returncode}\n{result.stderr}{result.stdout[-1000:]}")
        return result

    def run_executable(
        self, *arguments: str, input_text: str = "", expected_status: int | None = 0
    ) -> subprocess.CompletedProcess[str]:
        """Runs `rwal` with exactly `arguments`."""
        return self.run_program(self.executable, *arguments, input_text=input_text,
                                expected_status=expected_status)

    def run_command(self, *arguments: str, input_text: str = "", expected_status: int | None = 0) -> str:
        """Adds --config. Returns the standard output, then the standard error if a failure is expected."""
        result = self.run_executable(*arguments, f"--config={self.config_path}", input_text=input_text,
                                     expected_status=expected_status)
        return result.stdout + result.stderr if expected_status else result.stdout

    def get_status(self) -> JsonObject:
        return parse_json_lines(self.run_command("status", "--json", "--timeout=30s"))[0]

    def wait_for_status(
        self, predicate: Callable[[JsonObject], object], interval_seconds: float = 0.05
    ) -> JsonObject:
        """Returns the first status that `predicate` accepts. Does not wait for silent nodes."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            output = self.run_command("status", "--json", expected_status=None)
            for status in filter(predicate, parse_json_lines(output)):
                return status
            assert time.monotonic() < deadline, f"unexpected status after {TIMEOUT_SECONDS} s: {output}"
            time.sleep(interval_seconds)

    def wait_until_synchronized(self) -> dict[str, str]:
        """Waits until the log is writable and all nodes are synchronized. Returns the node of each role."""
        def is_synchronized(status: JsonObject) -> bool:
            # A node that has just resumed may still report its role in an earlier epoch.
            roles = {status["primary"]: "primary"} | dict.fromkeys(status["standbys"], "standby")
            return all(node["synchronized"] and node["role"] == roles.get(node["node"], "spare")
                       for node in status["nodes"])

        status = self.wait_for_status(lambda status: status["writable"] and is_synchronized(status))
        return {node["role"]: node["node"] for node in status["nodes"]}

    def wait_until_replaced(self, node: str) -> JsonObject:
        """Waits for a writable epoch of which `node` is not a member."""
        return self.wait_for_status(lambda status: status["writable"] and node not in list_members(status))

    def wait_for_commits(self, commit_count: int) -> JsonObject:
        """Waits until other processes have made `commit_count` more commits."""
        expected_lsn = self.wait_for_status(lambda status: status["writable"])["commit_lsn"] + commit_count
        return self.wait_for_status(lambda status: status["commit_lsn"] >= expected_lsn)

    def inject_fault(self, node: str, *options: str) -> None:
        self.run_command("inject", f"--node={node}", "--timeout=60s", *options)

    def list_etcd_endpoints(self) -> list[str]:
        scheme = "https" if (self.config_path.parent / "certs/etcd").exists() else "http"
        return [f"{scheme}://127.0.0.1:{self.base_port + ETCD_PORT_OFFSET}"]

    def connect_socket(self, node: str) -> socket.socket:
        port = self.base_port + 2 * NODES.index(node)
        return socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)

    def get_data_directory(self, node: str) -> Path:
        return self.config_path.with_name(node)

    def read_node_logs(self) -> str:
        """Returns the last lines of all nodes, in order of their timestamps."""
        logs = [path.read_text() for path in self.config_path.parent.glob("n*.log")]
        return "\n".join(sorted(line for log in logs for line in log.splitlines())[-100:])

    def get_pid(self, process_name: str) -> int:
        return int(self.config_path.with_name(f"{process_name}.pid").read_text())

    def signal_nodes(self, signal_number: int, *nodes: str) -> None:
        for node in nodes:
            os.kill(self.get_pid(node), signal_number)
        if signal_number == signal.SIGSTOP:
            wait_until(lambda: all(map(is_process_stopped, map(self.get_pid, nodes))), interval_seconds=0.001)

    @contextmanager
    def expect_exit(self, node: str) -> Iterator[None]:
        """Waits at the end of the block until the process has exited."""
        descriptor = os.pidfd_open(self.get_pid(node))
        self._exit_stack.callback(os.close, descriptor)
        yield
        assert select.select([descriptor], [], [], TIMEOUT_SECONDS)[0], f"node={node} has not exited"

    def kill_node(self, node: str, signal_number: int = signal.SIGKILL) -> None:
        with self.expect_exit(node):
            self.signal_nodes(signal_number, node)

    def kill_nodes(self, nodes: Iterable[str] = NODES) -> None:
        for node in nodes:
            self.kill_node(node)

    def append_records(self, records: list[str], expected_status: int | None = 0) -> str:
        lines = "".join(map(format_commit_line, records))
        return self.run_command("append", "--timeout=60s", input_text=lines, expected_status=expected_status)

    def append_and_archive(self, *records: str) -> None:
        last_lsn = parse_json_lines(self.append_records(list(records)))[-1]["lsn"]
        # An upload starts after seconds, and each poll starts a process.
        self.wait_for_status(lambda status: status["archived_lsn"] == last_lsn, interval_seconds=0.25)

    def read_records(self, *options: str) -> list[str]:
        result = self.run_executable("read", "--timeout=60s", *options, f"--config={self.config_path}")
        assert "warning" not in result.stderr, result.stderr
        return [commit["records"][0] for commit in parse_json_lines(result.stdout)]
