"""Runs instances of the two example engines, and checks what they acknowledged."""

import json
import re
import subprocess
from pathlib import Path

from deployment import BUILD_DIRECTORY, TIMEOUT_SECONDS, Deployment, JsonObject, wait_until

WALLET = BUILD_DIRECTORY / "bin/rwal-wallet"
ROCKSDB = BUILD_DIRECTORY / "bin/rwal-rocksdb"


class Instance:
    """One `load` or `bench` process, which appends its results to `acknowledgment_path`."""

    def __init__(self, deployment: Deployment, executable: Path, file_name: str, *options: str,
                 command: str = "load") -> None:
        self.acknowledgment_path = deployment.directory / file_name
        self.process = deployment.start_process(
            executable, command, f"--config={deployment.config_path}", "--json",
            f"--acknowledgments={self.acknowledgment_path}", *options,
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert self.process.stderr
        self.first_message: str = self.process.stderr.readline()

    def get_acknowledged_bytes(self) -> int:
        return self.acknowledgment_path.stat().st_size

    def wait_for_results(self) -> None:
        expected_bytes = self.get_acknowledged_bytes() + 2000
        wait_until(lambda: self.get_acknowledged_bytes() >= expected_bytes or self.process.poll() is not None)
        assert self.process.returncode is None, self.wait_for_exit(self.process.returncode)[1]

    def wait_for_exit(self, expected_status: int) -> tuple[str, str]:
        """Returns the standard output and the standard error."""
        output, errors = self.process.communicate(timeout=TIMEOUT_SECONDS)
        assert self.process.returncode == expected_status, self.first_message + errors
        return output, self.first_message + errors

    def stop_load(self) -> JsonObject:
        self.process.terminate()
        output = self.wait_for_exit(0)[0]
        partial_line = self.acknowledgment_path.read_bytes().rpartition(b"\n")[2]
        assert not partial_line, f"{self.acknowledgment_path} has no line break after {partial_line!r}"
        return dict(json.loads(output))


def start_wallet(deployment: Deployment, name: str, *options: str, database: str = "", rate: int = 2000,
                 timeout: str = "30s") -> Instance:
    return Instance(deployment, WALLET, f"{name}.payouts", f"--database={database or name + '.db'}",
                    f"--rate={rate}", "--duration=1h", f"--timeout={timeout}", *options)


def start_rocksdb(deployment: Deployment, name: str, *options: str, database: str = "",
                  timeout: str = "30s") -> Instance:
    return Instance(deployment, ROCKSDB, f"{name}.results", f"--directory={database or name}",
                    f"--instance={database or name}", "--threads=8", "--duration=1h", f"--timeout={timeout}",
                    *options)


def run_engine_command(deployment: Deployment, *command: str | Path) -> subprocess.CompletedProcess[str]:
    process = deployment.start_process("env", f"RWAL_CONFIG={deployment.config_path}", *command,
                                       stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    output, errors = process.communicate(timeout=TIMEOUT_SECONDS)
    return subprocess.CompletedProcess(command, process.returncode, output, errors)


def run_wallet_audit(deployment: Deployment, database: str,
                     *extra_options: str) -> subprocess.CompletedProcess[str]:
    options = list(extra_options)
    for path in deployment.directory.glob("*.payouts"):
        # A killed process can leave a partial last line, which the audit rejects.
        content = path.read_bytes()
        audited_path = path.with_suffix(".audited")
        audited_path.write_bytes(content[:content.rfind(b"\n") + 1])
        options.append(f"--acknowledgments={audited_path}")
    return run_engine_command(deployment, WALLET, "audit", "--timeout=30s", f"--database={database}",
                              *options)


def check_wallet(deployment: Deployment, database: str, *options: str) -> None:
    """Requires that `database` and the log have each payout that any instance acknowledged, exactly once."""
    result = run_wallet_audit(deployment, database, *options)
    assert result.returncode == 0, result.stderr
    payout_count = sum(path.read_bytes().count(b"\n") for path in deployment.directory.glob("*.payouts"))
    assert sum(map(int, re.findall(r"(\d+) payouts found", result.stdout))) == payout_count > 0


def check_rocksdb(deployment: Deployment, database: str) -> None:
    """Requires that `database` applies each confirmed transaction once, no refused one, and none twice."""
    result = run_engine_command(deployment, ROCKSDB, "list", "--timeout=30s", f"--directory={database}",
                                f"--instance={database}")
    assert result.returncode == 0, result.stderr
    counts = dict(map(str.split, result.stdout.splitlines()))
    assert set(counts.values()) == {"1"}
    for path in deployment.directory.glob("*.results"):
        # A killed process can leave a partial last line.
        for transaction_id, outcome in map(str.split, path.read_text().split("\n")[:-1]):
            is_applied = transaction_id in counts
            assert outcome == "outcome_unknown" or is_applied == (outcome == "confirmed"), (
                f"{path.name}: id={transaction_id} has outcome={outcome}, but is_applied={is_applied}")
