"""Drives a local rwal cluster through its commands. Run scripts/build first."""
from __future__ import annotations

import atexit
import functools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path
from typing import Any, Callable, NoReturn

RWAL = Path("build/bin/rwal").resolve()
SOURCE_DIRECTORY = Path(__file__).resolve().parent / "programs"
FLUSH_ONLY = ("disk_model.flush_delay=500us",)
REFERENCE = (*FLUSH_ONLY, "disk_model.bandwidth=1000MB")
NODES = ("n1", "n2", "n3")
Json = dict[str, Any]


def report_result(is_met: bool, figure: str) -> NoReturn:
    print(" ".join(figure.splitlines()))
    sys.exit(0 if is_met else 1)


def report_setup_failure(message: str) -> NoReturn:
    print("setup failed: " + " ".join(message.splitlines()))
    sys.exit(2)


def report_exception(_type: object, exception: BaseException, _traceback: object) -> NoReturn:
    """Exits with 3, because Python's exit status 1 would mean that the bug shows."""
    sys.stdout.flush()
    traceback.print_exception(exception)
    sys.exit(3)


sys.excepthook = report_exception


def require_precondition(is_met: object, description: str) -> None:
    """Exits with 2 if the scenario did not occur, so that it cannot pass vacuously."""
    if not is_met:
        report_setup_failure(description)


def require_package(is_installed: object, package: str) -> None:
    if not is_installed:
        report_setup_failure(f"install the Debian package {package}")


def select_base_port() -> int:
    """Returns the first of 50 ports. Ephemeral ports start at 16384 on some machines."""
    return random.randrange(12000, 16000, 50)


def create_temporary_directory(parent_directory: str | None = None) -> Path:
    """The directory is removed at exit."""
    directory = Path(tempfile.mkdtemp(prefix="rwal-case.", dir=parent_directory))
    atexit.register(shutil.rmtree, directory, ignore_errors=True)
    return directory


@functools.cache
def compile_program(name: str, *options: str) -> str:
    """Compiles lib/programs/NAME.cpp against the product's client library, and returns the program's path."""
    program, library_directory = create_temporary_directory() / name, Path("build/bindings/c").resolve()
    result = subprocess.run(["c++", "-std=c++20", *options, "-Iinclude", SOURCE_DIRECTORY / f"{name}.cpp", "-o", program,
                             f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lrwal", "-pthread"])
    require_precondition(result.returncode == 0, f"{name}.cpp compiles")
    return str(program)


def wait_until(condition: Callable[[], Any], description: str, timeout_s: float = 15) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            report_setup_failure(f"timeout after {timeout_s} s: {description}")
        time.sleep(0.05)


def parse_lines(text: str) -> list[Json]:
    return [json.loads(line) for line in text.split("\n") if line]


class Cluster:
    def __init__(self, *settings: str, log_budget: str = "1GiB", uses_tls: bool = False) -> None:
        if not RWAL.exists():
            report_setup_failure("build/bin/rwal is missing: run scripts/build")
        self.settings = (*settings, f"log_budget={log_budget}")
        self.dev_arguments = ["--tls"] * uses_tls
        self.root = Path(tempfile.mkdtemp(prefix="rwal-case.", dir="/dev/shm"))
        self.directory = self.root / "cluster"
        self.processes: list[subprocess.Popen[str]] = []
        self.pids: dict[str, int] = {}

    def __enter__(self) -> Cluster:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(124))
        command = [str(RWAL), "dev", "--directory", str(self.directory), "--base-port", str(select_base_port()), *self.dev_arguments]
        output_path = self.root / "dev.out"
        try:
            self.start_process(command + [f"--set={setting}" for setting in self.settings], stdout=output_path.open("w"))
            wait_until(lambda: "\nready" in "\n" + output_path.read_text(), "rwal dev prints ready", 30)
            self.pids = {name: int((self.directory / f"{name}.pid").read_text()) for name in (*NODES, "etcd1")}
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for name in self.pids:
            self.send_signal(name, signal.SIGKILL)
        for process in self.processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        shutil.rmtree(self.root, ignore_errors=True)

    def start_process(self, command: list[str], **options: Any) -> subprocess.Popen[str]:
        error_file = (self.root / "stderr").open("a")
        self.processes.append(subprocess.Popen(command, text=True, stderr=error_file, start_new_session=True, **options))
        return self.processes[-1]

    def build_command(self, verb: str, *arguments: object) -> list[str]:
        return [str(RWAL), *verb.split(), "--config", str(self.directory / "cluster.toml"), *map(str, arguments)]

    def run_command(self, verb: str, *arguments: object, stdin: str = "", check: bool = True,
                    failure_statuses: tuple[int, ...] = (1,)) -> subprocess.CompletedProcess[str]:
        """With check=False the exit status may be in failure_statuses. A usage error or a crash still ends the script."""
        result = subprocess.run(self.build_command(verb, *arguments), input=stdin, capture_output=True, encoding="utf-8")
        if result.returncode != 0 and (check or result.returncode not in failure_statuses):
            report_setup_failure(f"rwal {verb}: exit status {result.returncode}: {' '.join(result.stderr.split())}")
        return result

    def preview_recovery(self, node: str, *options: object) -> subprocess.CompletedProcess[str]:
        """Exit status 2 is a printed preview, and 1 a refusal."""
        return self.run_command("recover", "--node", node, *options, check=False, failure_statuses=(1, 2))

    def recover_log(self, node: str, *options: object) -> int:
        """Accepts the loss that the preview prints, and returns the last kept lsn."""
        preview = self.preview_recovery(node, *options)
        print(preview.stdout, end="")
        match = re.search(r"accept-loss-after=(\d+)", preview.stderr)
        if not match:
            report_setup_failure(f"rwal recover printed no --accept-loss-after: {preview.stderr}")
        self.run_command("recover", "--node", node, "--accept-loss-after", match[1], *options)
        return int(match[1])

    def get_status(self) -> Json:
        return json.loads(self.run_command("status", "--json", check=False).stdout or "{}")

    def find_node(self, role: str) -> str:
        status = self.get_status()
        members = {"primary": status["primary"], "standby": status["standbys"][0]}
        return members.get(role) or next(node for node in NODES if node not in members.values())

    def wait_until_healthy(self) -> None:
        wait_until(lambda: self.get_status().get("can_fail_over"), "status reports can_fail_over")

    def is_running(self, name: str) -> bool:
        """cmdline is empty once the main thread has exited, but the sockets and the directory lock stay open until the last thread has."""
        try:
            command_line = Path(f"/proc/{self.pids[name]}/cmdline").read_text()
            return str(self.root) in command_line or (not command_line and len(os.listdir(f"/proc/{self.pids[name]}/task")) > 1)
        except OSError:
            return False

    def send_signal(self, name: str, signal_number: int) -> None:
        if self.is_running(name):
            os.kill(self.pids[name], signal_number)

    def stop_node(self, node: str, signal_number: int = signal.SIGKILL) -> None:
        if not self.is_running(node):
            report_setup_failure(f"{node} was not running")
        self.send_signal(node, signal_number)
        wait_until(lambda: not self.is_running(node), f"{node} exits")

    def cut_power(self, node: str) -> None:
        self.run_command("inject", "--node", node, "--power-loss", check=False)
        wait_until(lambda: not self.is_running(node), f"{node} exits after --power-loss")

    def start_node(self, node: str) -> None:
        self.pids[node] = self.start_process(self.build_command("serve", "--node", node), stdout=subprocess.DEVNULL).pid

    def get_peak_memory_mib(self) -> int:
        statuses = [Path(f"/proc/{self.pids[node]}/status").read_text() for node in NODES if self.is_running(node)]
        return max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) >> 10

    def get_disk_usage_mib(self) -> int:
        return max(sum(path.stat().st_blocks for path in (self.directory / node).rglob("*")) for node in NODES) >> 11

    def start_bench(self, rate: int, duration_s: int, *arguments: object) -> Callable[[], Json]:
        """Returns a function that waits for the report. A failed verification ends the script."""
        options = ("--rate", rate, "--duration", f"{duration_s}s", "--seed", random.randrange(1 << 30), "--json")
        process = self.start_process(self.build_command("bench", *options, *arguments), stdout=subprocess.PIPE)

        def wait_for_report() -> Json:
            report = json.loads(process.communicate()[0] or "{}")
            if process.returncode != 0 or not report or report["verified_count"] < report["confirmed_count"]:
                report_result(False, f"rwal bench: exit status {process.returncode}: {report}")
            report["is_complete"] = report["confirmed_count"] == report["offered_count"] >= 0.99 * rate * duration_s
            report["summary"] = (f"{report['confirmed_count']} of {report['offered_count']} confirmed, "
                                 f"p99 {report['latency_ms']['p99']} ms, gap {report['max_confirmation_gap_ms']} ms")
            return report

        return wait_for_report


class Recorder:
    """Appends about 5,000 unique commits per second and follows the log, independently of rwal bench."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.commits: list[list[str]] = []
        self.stop_event = threading.Event()
        self.writer = cluster.start_process(
            cluster.build_command("append"), stdin=subprocess.PIPE, stdout=(cluster.root / "outcomes").open("w"))
        self.reader = cluster.start_process(
            cluster.build_command("read", "--from", 1, "--follow"), stdout=(cluster.root / "observed").open("w"))
        self.thread = threading.Thread(target=self.write_commits, daemon=True)
        self.thread.start()

    def write_commits(self) -> None:
        assert self.writer.stdin
        while not self.stop_event.wait(0.002):
            for _ in range(10):
                self.commits.append([os.urandom(75).hex() for _ in range(random.randint(4, 6))])
                self.writer.stdin.write(json.dumps({"records": self.commits[-1]}) + "\n")
            self.writer.stdin.flush()
        self.writer.stdin.close()

    def report_history(self) -> NoReturn:
        self.stop_event.set()
        self.thread.join()
        self.writer.wait()
        self.reader.kill()
        outcomes = parse_lines((self.cluster.root / "outcomes").read_text())
        observed = parse_lines((self.cluster.root / "observed").read_text().rpartition("\n")[0])
        commit_lsn = self.cluster.get_status()["commit_lsn"]
        logs = [parse_lines(self.cluster.run_command("read", "--from", 1, "--to", commit_lsn, "--node", node).stdout) for node in NODES]
        violation = find_violation(self.commits, outcomes, observed, logs)
        report_result(not violation, violation or f"{len(logs[0])} of {len(self.commits)} commits in the log, no violation")


def find_violation(commits: list[list[str]], outcomes: list[Json], observed: list[Json], logs: list[list[Json]]) -> str | None:
    prefix, log, *other_logs = [[(entry["lsn"], tuple(entry["records"])) for entry in entries] for entries in (observed, *logs)]
    lsn_by_records = {records: lsn for lsn, records in log}
    if len(outcomes) != len(commits):
        return f"{len(outcomes)} outcomes for {len(commits)} commits"
    if any(other_log != log for other_log in other_logs):
        return "the nodes' logs differ"
    if not prefix or prefix != log[:len(prefix)]:
        return "the follower's output is empty or not a prefix of the final log"
    if [lsn for lsn, _ in log] != list(range(1, len(log) + 1)):
        return "the log has a gap"
    if [records for _, records in log] != [tuple(records) for records in commits if tuple(records) in lsn_by_records]:
        return "the log has a duplicated, altered or reordered commit"
    for records, outcome in zip(commits, outcomes):
        actual_lsn = lsn_by_records.get(tuple(records))
        if outcome["outcome"] != "unknown" and actual_lsn != outcome.get("lsn"):
            return f"outcome {outcome}, but the commit's lsn is {actual_lsn}"
    return None if outcomes[-1]["outcome"] == "confirmed" else "commits did not resume"
