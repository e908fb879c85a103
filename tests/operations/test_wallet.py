"""Runs instances of `rwal-wallet` through failures, and audits the acknowledged payouts."""

import json
import re
import signal
import sqlite3
import subprocess
from contextlib import closing

import pytest

from deployment import BUILD_DIRECTORY, NODES, TIMEOUT_SECONDS, wait_until

WALLET = BUILD_DIRECTORY / "bin/rwal-wallet"
CONFIG_OPTION = "--config=cluster/cluster.toml"


class Instance:
    """One `rwal-wallet load` process. It writes its acknowledged payouts to `<name>.payouts`."""

    def __init__(self, deployment, name, *options, database=None, rate=2000, timeout="30s"):
        self.payout_path = deployment.directory / f"{name}.payouts"
        self.process = deployment.start_process(
            WALLET, "load", CONFIG_OPTION, f"--database={database or name + '.db'}", f"--rate={rate}",
            "--duration=1h", f"--timeout={timeout}", "--json", f"--acknowledgments={self.payout_path}",
            *options, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.first_message = self.process.stderr.readline()

    def wait_for_payouts(self):
        expected_size = self.payout_path.stat().st_size + 2000
        wait_until(lambda: self.payout_path.stat().st_size >= expected_size)

    def wait_for_exit(self, expected_status):
        output, errors = self.process.communicate(timeout=TIMEOUT_SECONDS)
        assert self.process.returncode == expected_status, self.first_message + errors
        return output, self.first_message + errors

    def stop_load(self):
        self.process.terminate()
        return json.loads(self.wait_for_exit(0)[0])


def run_wallet(deployment, *arguments):
    return subprocess.run([WALLET, *arguments], cwd=deployment.directory, capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS)


def run_audit(deployment, database):
    options = [f"--acknowledgments={path}" for path in deployment.directory.glob("*.payouts")]
    return run_wallet(deployment, "audit", CONFIG_OPTION, "--timeout=30s", f"--database={database}", *options)


def assert_audit_passes(deployment, database):
    result = run_audit(deployment, database)
    assert result.returncode == 0, result.stderr
    payout_count = sum(path.read_text().count("\n") for path in deployment.directory.glob("*.payouts"))
    assert sum(map(int, re.findall(r"(\d+) payouts found", result.stdout))) == payout_count > 0


def execute_sql(deployment, database, statement):
    with closing(sqlite3.connect(deployment.directory / database)) as connection, connection:
        return connection.execute(statement).fetchall()


@pytest.fixture(autouse=True)
def start_cluster(deployment):
    deployment.start_cluster()


def test_confirms_everything_when_log_primary_is_killed(deployment):
    instance = Instance(deployment, "a")
    instance.wait_for_payouts()
    deployment.kill_node(deployment.get_status()["primary"])
    instance.wait_for_payouts()
    report = instance.stop_load()
    assert report["confirmed_count"] == report["offered_count"]
    assert_audit_passes(deployment, "a.db")


@pytest.mark.parametrize("deletes_files", [False, True])
def test_recovers_after_engine_is_killed(deployment, deletes_files):
    instance = Instance(deployment, "a", "--checkpoint-interval=100ms")
    instance.wait_for_payouts()
    instance.process.kill()
    instance.wait_for_exit(-signal.SIGKILL)
    if deletes_files:
        for path in deployment.directory.glob("a.db*"):
            path.unlink()
    replacement = Instance(deployment, "b", database="a.db")
    replacement.wait_for_payouts()
    replacement.stop_load()
    assert_audit_passes(deployment, "a.db")


def test_follower_takes_over_and_fences_paused_engine(deployment):
    old_instance = Instance(deployment, "a")
    follower = Instance(deployment, "b", "--follow")
    old_instance.wait_for_payouts()
    old_instance.process.send_signal(signal.SIGSTOP)
    follower.wait_for_payouts()
    old_instance.process.send_signal(signal.SIGCONT)
    assert "writer_fenced" in old_instance.wait_for_exit(1)[1]
    follower.wait_for_payouts()
    assert follower.stop_load()["refused_count"] == 0
    assert_audit_passes(deployment, "a.db")
    assert_audit_passes(deployment, "b.db")


def test_recovers_from_unknown_outcomes(deployment):
    instance = Instance(deployment, "a", timeout="1s")
    instance.wait_for_payouts()
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    # When this timeout has expired, so has the engine's shorter one.
    deployment.run_command("consumer", "list", "--timeout=2500ms", expected_status=1)
    deployment.signal_nodes(signal.SIGCONT, *NODES)
    instance.wait_for_payouts()
    assert instance.stop_load()["unknown_count"] > 0
    assert_audit_passes(deployment, "a.db")


def test_repeated_ids_get_first_result_from_another_instance(deployment):
    instance = Instance(deployment, "a")
    instance.wait_for_payouts()
    first_count = instance.stop_load()["confirmed_count"]
    repeater = Instance(deployment, "b", "--first-id=1")
    repeater.wait_for_payouts()
    id_count = max(first_count, repeater.stop_load()["confirmed_count"])
    assert execute_sql(deployment, "b.db", "SELECT sum(length(array)) / 16 FROM receipts") == [(id_count,)]
    assert_audit_passes(deployment, "b.db")


def test_replacement_needs_seed_after_eviction_and_trim(deployment):
    Instance(deployment, "stalled").stop_load()
    instance = Instance(deployment, "a", "--eviction-timeout=100ms", rate=100_000)
    wait_until(lambda: deployment.get_status()["first_lsn"] > 1)
    instance.stop_load()
    assert "rwal-wallet seed" in Instance(deployment, "empty").wait_for_exit(1)[1]
    assert run_wallet(deployment, "seed", "--from=a.db", "--database=b.db").returncode == 0
    replacement = Instance(deployment, "b")
    replacement.wait_for_payouts()
    replacement.stop_load()
    assert_audit_passes(deployment, "b.db")


def test_audit_fails_for_lost_payout_or_wrong_balance(deployment):
    instance = Instance(deployment, "a")
    instance.wait_for_payouts()
    instance.stop_load()
    (deployment.directory / "lost.payouts").write_text("999999 5\n")
    result = run_audit(deployment, "a.db")
    assert result.returncode == 1 and "id=999999" in result.stderr
    execute_sql(deployment, "a.db", "UPDATE accounts SET balance = balance + 1")
    result = run_audit(deployment, "a.db")
    assert result.returncode == 1 and "stored_balance" in result.stderr
