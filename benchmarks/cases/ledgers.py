"""Many logs on three nodes, beside as many ledgers in PostgreSQL's one WAL."""

from functools import partial

from measurements import PEAK_RATE, Case, Measurement, measure_peer

from .many_logs import measure_logs

SECONDS = 8


def build_ledger_case() -> Case:
    case: dict[str, Measurement] = {}
    for count in 32, 256:
        case[f"rwal-{count}"] = partial(measure_logs, log_count=count, node_count=3, rate=PEAK_RATE,
                                        hot_log_rate=0, seconds=SECONDS)
        case[f"postgres-{count}"] = partial(measure_peer, profile="reference", seconds=SECONDS,
                                            environment=(f"LEDGER_COUNT={count}", "HAS_SPARE=1"))
    return case


CASES: dict[str, Case] = {"ledgers": build_ledger_case()}
