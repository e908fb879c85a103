"""An isolated deployment for overlapping faults: any process may already be stopped or running."""

import copy
import itertools
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Self

from certificates import remove_certificate
from deployment import JsonObject, parse_json_lines, wait_until
from isolated_deployment import ETCD_MEMBERS, NODE_PORT, IsolatedDeployment

RECOVERY_TIMEOUT_SECONDS = 60
FLUSH_DELAYS = {"tmpfs": "500us", "ext4": "0s"}
UNUSED_PORTS = itertools.count(NODE_PORT + 1)


def is_writable(status: JsonObject) -> bool:
    return bool(status["writable"])


def is_redundant(status: JsonObject) -> bool:
    are_all_synchronized = all(node["synchronized"] for node in status["nodes"])
    return is_writable(status) and bool(status["can_fail_over"]) and are_all_synchronized


class SupervisedDeployment(IsolatedDeployment):
    """Restarts processes like a service manager, and fails if one ends without an injected cause."""

    disk_size_mib = 300
    waits_for_prewriting = False

    def __init__(self, directory: Path, exit_stack: ExitStack, admin_timeout: str, file_system: str) -> None:
        super().__init__(directory, exit_stack)
        self.admin_timeout = admin_timeout
        self.file_system = file_system
        self.flush_delay = FLUSH_DELAYS[file_system]
        self.failing_nodes: set[str] = set()  # Their current processes may exit with status 1.
        self.refusing_nodes: set[str] = set()  # All their processes may.
        self.stopped_nodes: set[str] = set()  # These are not restarted.
        self.deny_list_path = directory / "denied.txt"
        self._owns_etcd = True

    def is_running(self, name: str) -> bool:
        return name in self.processes and self.processes[name].poll() is None

    def check_exit_status(self, name: str) -> None:
        exit_status = self.processes[name].poll() if name in self.processes else None
        is_injected_failure = name in self.failing_nodes | self.refusing_nodes and exit_status == 1
        assert is_injected_failure or exit_status in (None, 0, -signal.SIGKILL, -signal.SIGTERM), (
            f"process={name} ended with exit_status={exit_status}")

    def start_node(self, node: str, *options: str, launcher: Sequence[str] = ()) -> subprocess.Popen[str]:
        if self.is_running(node) or node in self.stopped_nodes:
            return self.processes[node]
        self.check_exit_status(node)
        self.failing_nodes.discard(node)
        return super().start_node(node, *options, launcher=launcher)

    def start_etcd_member(self, member: str) -> None:
        if not self.is_running(member):
            self.check_exit_status(member)
            super().start_etcd_member(member)

    def signal_nodes(self, signal_number: int, *nodes: str) -> None:
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def kill_node(self, node: str, signal_number: int = signal.SIGKILL) -> None:
        self.signal_nodes(signal_number, node)
        self.processes[node].wait()

    def try_command(self, *arguments: str) -> str | None:
        """Returns the standard output, or None if the command fails."""
        result = self.run_executable(*arguments, f"--timeout={self.admin_timeout}",
                                     f"--config={self.config_path}", expected_status=None)
        return result.stdout if result.returncode == 0 else None

    def restart_processes(self) -> None:
        for member in ETCD_MEMBERS if self._owns_etcd else ():
            self.start_etcd_member(member)
        for node in self.nodes:
            self.start_node(node)

    def restart_until(self, predicate: Callable[[JsonObject], object]) -> JsonObject:
        """Restarts stopped processes until `predicate` accepts the status, and returns that status."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while True:
            self.restart_processes()
            output = self.try_command("status", "--json") or ""
            for status in filter(predicate, parse_json_lines(output)):
                return status
            assert time.monotonic() < deadline, (
                f"{predicate.__name__} is false after {RECOVERY_TIMEOUT_SECONDS} s: {output}")
            time.sleep(0.02)

    def retry_until(self, try_step: Callable[[], bool]) -> None:
        """Restarts stopped processes until `try_step` returns True."""
        def restart_and_try_step() -> bool:
            self.restart_processes()
            return try_step()

        wait_until(restart_and_try_step)

    def enable_current_settings(self) -> None:
        """Earlier releases refuse these. They apply from the next `write_config` on."""
        self.deny_list_path.touch()
        self.extra_settings = ('min_archive_retention = "0s"',
                               *[f'deny_list_file = "{self.deny_list_path}"'] * self.uses_tls)

    def assign_port(self, node: str) -> None:
        self.ports[node] = next(UNUSED_PORTS)

    def rename_log(self, log_name: str) -> None:
        self.log_name = log_name
        if self.uses_tls:
            for name in "admin", *self.nodes:
                remove_certificate(self, name, self.config_path.with_name("certs"))
            self.issue_log_certificates()
        self.write_config()

    @contextmanager
    def create_side_log(self, name: str, log_name: str = "", has_own_archive: bool = False) -> Iterator[Self]:
        """Configures nodes with other ports and data directories, on these hosts and with this etcd."""
        side_log = copy.copy(self)
        side_log._owns_etcd, side_log.node_executables = False, {}
        side_log.processes, side_log.ports = {}, dict.fromkeys(self.nodes, next(UNUSED_PORTS))
        side_log.failing_nodes, side_log.refusing_nodes, side_log.stopped_nodes = set(), set(), set()
        side_log.data_directory_format = f"/run/{name}-{{node}}"
        side_log.config_path = self.directory / name / "cluster.toml"
        archive_directory = side_log.config_path.with_name("archive")
        archive_directory.mkdir(parents=True)
        if has_own_archive:
            side_log.source_url, side_log.archive_url = self.archive_url, f"file://{archive_directory}"
        if self.uses_tls:
            shutil.copytree(self.config_path.with_name("certs"), side_log.config_path.with_name("certs"))
        side_log.rename_log(log_name or name)
        yield side_log
        for node in side_log.processes:
            side_log.refusing_nodes.add(node)
            side_log.check_exit_status(node)
            side_log.kill_node(node)
        for node in self.nodes:
            shutil.rmtree(side_log.get_data_directory(node), ignore_errors=True)
