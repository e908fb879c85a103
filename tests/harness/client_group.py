"""Runs one process of recorded_client.py for each kind of client."""

import os
import signal
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from answer_history import AnswerHistory
from deployment import SOURCE_DIRECTORY, TIMEOUT_SECONDS, parse_json_lines
from isolated_deployment import build_launcher
from supervised_deployment import SupervisedDeployment

FINAL_READ_TIMEOUT_SECONDS = 300


class ClientGroup:
    def __init__(self, deployment: SupervisedDeployment, history: AnswerHistory,
                 kinds: Sequence[str]) -> None:
        self._deployment = deployment
        self._history = history
        self._command: list[str | Path] = [
            *build_launcher("engine"), "env", f"PYTHONPATH={SOURCE_DIRECTORY}/bindings/python",
            f"RWAL_LIBRARY={deployment.executable.parents[1]}/bindings/c/librwal.so", sys.executable,
            Path(__file__).with_name("recorded_client.py"), f"--config={deployment.config_path}",
            f"--history={history.path}", f"--log={history.log}", f"--executable={deployment.executable}"]
        self.processes = {kind: deployment.start_service(f"client-{kind}", *self._command, f"--client={kind}")
                          for kind in kinds}

    @contextmanager
    def pause_clients(self, kinds: Sequence[str]) -> Iterator[None]:
        for kind in kinds:
            os.killpg(self.processes[kind].pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for kind in kinds:
                os.killpg(self.processes[kind].pid, signal.SIGCONT)

    def assert_running(self) -> None:
        for kind, process in self.processes.items():
            assert process.poll() is None, f"client={kind} has exit_status={process.returncode}"

    def wait_for_confirmations(self) -> None:
        """Waits until each writing client has a new confirmed commit."""
        def has_each_client_committed() -> bool:
            self.assert_running()
            with self._history.path.open() as file:
                file.seek(offset)
                # `offset` can be inside a line that a client was appending.
                events = parse_json_lines(file.read().rpartition("\n")[0].partition("\n")[2])
            return {*self.processes} - {"reference"} <= {
                event["client"] for event in events if event["kind"] == "commit"
                and event["outcome"] == "confirmed" and event["log"] == self._history.log}

        offset = self._history.path.stat().st_size
        self._deployment.retry_until(has_each_client_committed)

    def stop_recording(self, first_lsn: int) -> None:
        """Stops the clients, and then reads the log from `first_lsn` on."""
        for process in self.processes.values():
            process.terminate()
        for kind, process in self.processes.items():
            assert process.wait(TIMEOUT_SECONDS) == 0, f"client={kind} has exit_status={process.returncode}"
        self._deployment.run_program(*self._command, "--client=reference", f"--final-read-from={first_lsn}",
                                     timeout_seconds=FINAL_READ_TIMEOUT_SECONDS)
