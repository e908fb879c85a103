"""Runs instances of `rwal-wallet` through failures, and audits the acknowledged payouts."""

import signal
import sqlite3
from contextlib import closing

import pytest

from deployment import NODES, wait_until
from engine_instances import WALLET, check_wallet, run_engine_command, run_wallet_audit, start_wallet


def execute_sql(deployment, database, statement):
    with closing(sqlite3.connect(deployment.directory / database)) as connection, connection:
        return connection.execute(statement).fetchall()


@pytest.fixture(autouse=True)
def start_cluster(deployment):
    deployment.start_cluster()


def test_confirms_everything_when_log_primary_is_killed(deployment):
    instance = start_wallet(deployment, "a")
    instance.wait_for_results()
    deployment.kill_node(deployment.get_status()["primary"])
    instance.wait_for_results()
    report = instance.stop_load()
    assert report["confirmed_count"] == report["offered_count"]
    check_wallet(deployment, "a.db")


@pytest.mark.parametrize("deletes_files", [False, True])
def test_recovers_after_engine_is_killed(deployment, deletes_files):
    instance = start_wallet(deployment, "a", "--checkpoint-interval=100ms")
    instance.wait_for_results()
    instance.process.kill()
    instance.wait_for_exit(-signal.SIGKILL)
    if deletes_files:
        for path in deployment.directory.glob("a.db*"):
            path.unlink()
    replacement = start_wallet(deployment, "b", database="a.db")
    replacement.wait_for_results()
    replacement.stop_load()
    check_wallet(deployment, "a.db")


def test_follower_takes_over_and_fences_paused_engine(deployment):
    old_instance = start_wallet(deployment, "a", "--lease-timeout=600ms")
    follower = start_wallet(deployment, "b", "--follow")
    old_instance.wait_for_results()
    old_instance.process.send_signal(signal.SIGSTOP)
    follower.wait_for_results()
    old_instance.process.send_signal(signal.SIGCONT)
    assert "writer_fenced" in old_instance.wait_for_exit(1)[1]
    follower.wait_for_results()
    assert follower.stop_load()["refused_count"] == 0
    check_wallet(deployment, "a.db")
    check_wallet(deployment, "b.db")


def test_one_of_two_followers_takes_over_from_killed_engine_before_lease_timeout(deployment):
    old_instance = start_wallet(deployment, "a", "--lease-timeout=1h")
    followers = [start_wallet(deployment, name, "--follow", "--lease-timeout=1h") for name in "bc"]
    old_instance.wait_for_results()
    old_instance.process.kill()
    wait_until(lambda: any(follower.get_acknowledged_bytes() for follower in followers))
    loser, winner = sorted(followers, key=lambda follower: follower.get_acknowledged_bytes())
    winner.wait_for_results()
    assert loser.get_acknowledged_bytes() == 0
    assert winner.stop_load()["refused_count"] == 0
    loser.wait_for_results()
    loser.stop_load()
    check_wallet(deployment, "a.db")


def test_recovers_from_unknown_outcomes(deployment):
    instance = start_wallet(deployment, "a", timeout="1s")
    instance.wait_for_results()
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    # When this timeout has expired, so has the engine's shorter one.
    deployment.run_command("consumer", "list", "--timeout=2500ms", expected_status=1)
    deployment.signal_nodes(signal.SIGCONT, *NODES)
    instance.wait_for_results()
    assert instance.stop_load()["unknown_count"] > 0
    check_wallet(deployment, "a.db")


def test_used_ids_are_not_executed_again_by_another_instance(deployment):
    instance = start_wallet(deployment, "a")
    instance.wait_for_results()
    first_count = instance.stop_load()["confirmed_count"]
    repeater = start_wallet(deployment, "b", "--first-id=1")
    repeater.wait_for_results()
    report = repeater.stop_load()
    assert report["unknown_count"] == 0 and 0 < report["refused_count"] <= first_count
    id_count = report["confirmed_count"] + report["refused_count"]
    assert execute_sql(deployment, "b.db", "SELECT sum(length(array)) / 16 FROM receipts") == [(id_count,)]
    check_wallet(deployment, "b.db")


def test_replacement_needs_seed_after_eviction_and_trim(deployment):
    start_wallet(deployment, "stalled").stop_load()
    instance = start_wallet(deployment, "a", "--eviction-timeout=100ms", rate=100_000)
    wait_until(lambda: deployment.get_status()["first_lsn"] > 1)
    instance.stop_load()
    assert "rwal-wallet seed" in start_wallet(deployment, "empty").wait_for_exit(1)[1]
    assert run_engine_command(deployment, WALLET, "seed", "--from=a.db", "--database=b.db").returncode == 0
    replacement = start_wallet(deployment, "b")
    replacement.wait_for_results()
    replacement.stop_load()
    check_wallet(deployment, "b.db")


def test_audit_fails_for_lost_payout_or_wrong_balance(deployment):
    instance = start_wallet(deployment, "a")
    instance.wait_for_results()
    instance.stop_load()
    (deployment.directory / "lost.payouts").write_text("999999 5\n")
    result = run_wallet_audit(deployment, "a.db")
    assert result.returncode == 1 and "id=999999" in result.stderr
    execute_sql(deployment, "a.db", "UPDATE accounts SET balance = balance + 1")
    result = run_wallet_audit(deployment, "a.db")
    assert result.returncode == 1 and "stored_balance" in result.stderr
