import pytest

import node_faults
from wallet_faults import WALLET_FAULTS, WalletDeployment, WalletFaultRun
from wallet_history import Operation, list_violating_players, parse_history


@pytest.fixture
def deployment_class():
    return WalletDeployment


def test_history_of_game_servers_is_linearizable(deployment):
    deployment.start_cluster("--tls", *node_faults.REFERENCE_PROFILE)
    run = WalletFaultRun(deployment, seed=1, rate=500)
    for _ in WALLET_FAULTS:
        run.run_round()
    report, lines = run.finish_run()
    operations = parse_history(lines)
    assert len(operations) > report["confirmed_count"]
    assert list_violating_players(operations) == []

    # The same history fails with one stale read, and without one payout.
    history = sorted(operation for operation in operations if operation.player == 0)
    end_time = max(operation.return_time for operation in history)
    results = [operation.result for operation in history if operation.result >= 0]
    stale_reads = [Operation(end_time + 1, end_time + 2, 0, "read", 0, result)
                   for result in (min(results), max(results))]
    assert any(list_violating_players([*history, read]) == [0] for read in stale_reads)
    history.remove(next(operation for operation in history if operation.kind == "payout"))
    assert list_violating_players(history) == [0]
