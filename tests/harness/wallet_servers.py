"""Runs `rwal-wallet serve` and `rwal-wallet bench`."""

import re
import signal
from collections.abc import Sequence

from deployment import TIMEOUT_SECONDS, Deployment, wait_until
from engine_instances import WALLET, Instance

EXPECTED_ERROR = re.compile("rwal-wallet: (writer_fenced|unavailable|outcome_unknown):")


class WalletServer:
    """One database, and the latest process that serves it. `launcher` executes its remaining arguments."""

    def __init__(self, deployment: Deployment, name: str, *options: str, address: str = "127.0.0.1:0",
                 launcher: Sequence[str] = ()) -> None:
        self.name = name
        self.address = address
        self.start_count = 0
        self._deployment = deployment
        self._log_path = deployment.directory / f"{name}.log"
        self._command = [*launcher, str(WALLET), "serve", f"--config={deployment.config_path}",
                         f"--database={name}.db", f"--listen={address}", *options]
        self.start_process()

    def start_process(self) -> None:
        self.start_count += 1
        with self._log_path.open("w") as log:
            self.process = self._deployment.start_process(*self._command, stderr=log)

    def read_log(self) -> str:
        return self._log_path.read_text()

    def is_active(self) -> bool:
        """Remains true until a fenced instance has exited."""
        return self.process.poll() is None and bool(re.search("^active with .*\n", self.read_log(), re.M))

    def wait_for_state(self, state: str) -> str:
        """`state` is "following" or "active". Returns the published address."""
        pattern = re.compile(f"^{state} with .* address=(.*)\n", re.M)
        wait_until(lambda: pattern.search(self.read_log()) or self.process.poll() is not None, 0.02)
        match = pattern.search(self.read_log())
        assert match, self.read_log()
        return match[1]

    def stop_process(self) -> None:
        self.process.terminate()
        assert self.process.wait(TIMEOUT_SECONDS) == 0, self.read_log()

    def restart_if_exited(self) -> None:
        """Acts as a supervisor, and fails unless a signal or a fault explains the exit."""
        if (exit_status := self.process.poll()) is None:
            return
        log = self.read_log()
        is_expected_error = exit_status == 1 and EXPECTED_ERROR.search(log)
        assert is_expected_error or exit_status in (0, -signal.SIGKILL), f"{exit_status=}: {log}"
        self.start_process()


def start_bench(deployment: Deployment, name: str, *options: str, rate: int = 2000, duration: str = "1h",
                timeout: str = "60s") -> Instance:
    return Instance(deployment, WALLET, f"{name}.payouts", f"--rate={rate}", f"--duration={duration}",
                    f"--timeout={timeout}", *options, command="bench")
