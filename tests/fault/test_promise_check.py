import json
import subprocess
import sys

import run_check


def run_promise_check(tmp_path, *options):
    # The tolerance and the timeout allow for a machine that runs other tests.
    result = subprocess.run(
        [sys.executable, run_check.__file__, "--clusters=1", "--timeout-tolerance=5s", "--admin-timeout=2s",
         f"--parent-directory={tmp_path}", *options],
        stdout=subprocess.PIPE)
    summary = json.loads(result.stdout)
    assert summary["violations"] == []
    return summary


def test_promises_hold_under_random_faults(tmp_path):
    summary = run_promise_check(tmp_path, "--faults=30", "--rate=10000", "--burst-rate=40000",
                                "--scheduled-rounds=2")
    assert summary["fault_count"] >= 30
    for name in ("confirmed", "read_commits", "disk_commits", "commit_lsn_calls", "named_writer_starts"):
        assert summary["counts"][name] > 0


def test_every_client_gets_right_answers_across_a_recovery_and_a_restore(tmp_path):
    actions = ("recovery", "etcd_wipe", "restore")
    counts = run_promise_check(tmp_path, "--workload=clients", "--faults=0", "--operator-rounds=3",
                               *(f"--operator-action={action}" for action in actions))["counts"]
    for client in "python", "asyncio", "c", "engine", "command":
        assert counts[f"{client}_commit_confirmed"] > 0


def test_wallet_is_linearizable_and_discovered_under_overlapping_faults(tmp_path):
    counts = run_promise_check(tmp_path, "--workload=wallet", "--faults=8", "--wallet-rate=200")["counts"]
    assert counts["wallet_operations"] > 0 and counts["discoveries"] > 0
