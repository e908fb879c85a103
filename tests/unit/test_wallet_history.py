import itertools
import random

import pytest

from wallet_history import apply_operation, is_linearizable, list_violating_players, parse_history

HISTORY = ["10 20 7 deposit 100 100", "30 60 7 bet 30 75", "40 50 7 payout 5 105", "70 80 7 bet 76 -1",
           "10 20 8 read 0 0"]


@pytest.mark.parametrize("lines, expected_players", [
    pytest.param(["45 55 7 read 0 100", "45 55 7 read 0 105", "45 55 7 read 0 75"], [], id="overlap"),
    pytest.param(["81 82 7 bet 5 outcome_unknown", "90 91 7 read 0 75", "92 93 7 read 0 70"], [],
                 id="late_effect"),
    pytest.param(["81 82 7 bet 5 outcome_unknown", "90 91 7 read 0 70", "92 93 7 read 0 75"], [7],
                 id="dirty_read"),
    pytest.param(["90 91 7 read 0 105"], [7], id="stale_read"),
    pytest.param(["21 29 7 read 0 75"], [7], id="future_read"),
    pytest.param(["81 82 7 payout 10 85", "90 91 7 bet 1 74"], [7], id="lost_payout"),
    pytest.param(["81 82 7 payout 10 95"], [7], id="duplicate_payout"),
    pytest.param(["81 82 7 bet 75 -1"], [7], id="false_decline"),
    pytest.param(["81 82 8 bet 1 0"], [8], id="overdraft"),
])
def test_reports_players_with_violations(lines, expected_players):
    assert list_violating_players(parse_history(HISTORY + lines)) == expected_players


def is_valid_order(operations):
    balance = 0
    for index, operation in enumerate(operations):
        balance = apply_operation(balance, operation)
        if balance is None or any(later.return_time < operation.call_time for later in operations[index:]):
            return False
    return True


def test_agrees_with_enumeration_of_all_orders():
    generator = random.Random(1)
    verdicts = []
    for _ in range(2000):
        operations = parse_history(
            f"{time} {time + generator.randrange(6)} 0 {generator.choice(['read', 'bet', 'payout'])} 1 "
            f"{generator.choice([-1, 0, 0, 1, 1, 2, 'outcome_unknown'])}"
            for time in generator.choices(range(6), k=generator.randrange(6)))
        verdicts.append(any(map(is_valid_order, itertools.permutations(operations))))
        assert is_linearizable(operations) == verdicts[-1], operations
    assert min(verdicts.count(True), verdicts.count(False)) > 200
