"""Checks that a history of `rwal-wallet bench --history` is linearizable, by the search of Wing and Gong."""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

DECLINED = -1


class Operation(NamedTuple):
    call_time: int
    return_time: float  # Infinite if the outcome is unknown.
    player: int
    kind: str
    amount: int
    result: int | None


def parse_history(lines: Iterable[str]) -> list[Operation]:
    """A failed transaction may take effect at any later time, or never. A failed read is omitted."""
    operations = []
    for call_time, return_time, player, kind, amount, result in map(str.split, lines):
        request = int(player), kind, int(amount)
        if result.lstrip("-").isdigit():
            operations.append(Operation(int(call_time), int(return_time), *request, int(result)))
        elif kind != "read":
            operations.append(Operation(int(call_time), math.inf, *request, None))
    return operations


def apply_operation(balance: int, operation: Operation) -> int | None:
    """The sequential model. Returns the next balance, or None if it contradicts the recorded result."""
    change = {"read": 0, "bet": -operation.amount}.get(operation.kind, operation.amount)
    result = max(balance + change, DECLINED)
    if operation.result not in (None, result):
        return None
    return balance if result == DECLINED else result


def is_linearizable(player_operations: list[Operation]) -> bool:
    """A state has the count of called operations, those of them that are not ordered yet, and the balance."""
    operations = sorted(player_operations, key=lambda operation: operation.call_time)
    states: list[tuple[int, tuple[int, ...], int]] = [(0, (), 0)]
    visited_states = set(states)
    while states:
        called_count, pending, balance = states.pop()
        first_return_time = min((operations[index].return_time for index in pending), default=math.inf)
        while called_count < len(operations) and operations[called_count].call_time <= first_return_time:
            first_return_time = min(first_return_time, operations[called_count].return_time)
            pending += (called_count,)
            called_count += 1
        if first_return_time == math.inf:
            return True
        steps = [(index, next_balance) for index in pending
                 if (next_balance := apply_operation(balance, operations[index])) is not None]
        # Ordering a read or a declined bet as early as possible excludes no order of the other operations.
        neutral_steps = [(index, balance) for index, next_balance in steps
                         if next_balance == balance and operations[index].result is not None]
        for index, next_balance in neutral_steps[:1] or steps[::-1]:
            state = called_count, tuple(other for other in pending if other != index), next_balance
            if state not in visited_states:
                visited_states.add(state)
                states.append(state)
    return False


def list_violating_players(operations: Iterable[Operation]) -> list[int]:
    """Each operation concerns one player, and linearizability is local. All balances start at zero."""
    operations_by_player = defaultdict(list)
    for operation in operations:
        operations_by_player[operation.player].append(operation)
    return sorted(player for player, history in operations_by_player.items() if not is_linearizable(history))
