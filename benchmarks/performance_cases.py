"""The table of performance cases. Each maps labels to measurements; a label's number is the offered rate."""

from collections.abc import Callable
from functools import partial

import client_measurements
import measurements
from measurements import NORMAL_RATE, PEAK_RATE, TOURNAMENT_SECONDS, measure_peer, measure_rwal

Case = dict[str, Callable[[measurements.MeasurementOptions], measurements.Metrics]]

WARMUP = "--warmup=500ms"  # As in the peers' load generator.
HIGH_RATE_ARGUMENTS = (WARMUP, "--set=log_budget=2GB", "--checkpoint-interval=200ms")
POSTGRES_HIGH_RATE_ENVIRONMENT = ("CONNECTIONS=16", "LINGER_US=300")


def build_latency_case(profile: str) -> Case:
    case: Case = {}
    for rate in PEAK_RATE, NORMAL_RATE:
        case[f"rwal@{rate // 1000}k"] = partial(measure_rwal, profile=profile, rate=rate, arguments=[WARMUP])
        case[f"postgres@{rate // 1000}k"] = partial(measure_peer, profile=profile, rate=rate)
        case[f"minimal@{rate // 1000}k"] = partial(measure_peer, peer="minimal", profile=profile, rate=rate)
    return case


def build_rates_case() -> Case:
    case: Case = {}
    for rate in 500_000, 750_000, 1_000_000, 1_250_000, 1_500_000:
        case[f"rwal@{rate // 1000}k"] = partial(
            measure_rwal, rate=rate, seconds=4, arguments=HIGH_RATE_ARGUMENTS)
    for rate in 375_000, 500_000, 750_000, 1_000_000:
        case[f"postgres@{rate // 1000}k"] = partial(
            measure_peer, rate=rate, seconds=4, environment=POSTGRES_HIGH_RATE_ENVIRONMENT)
    return case


def build_saturation_case() -> Case:
    arguments = (*HIGH_RATE_ARGUMENTS, "--closed-loop=48000", "--threads=8", "--readers=4")
    case: Case = {
        f"rwal-{profile}": partial(measure_rwal, profile=profile, rate=0, seconds=4, arguments=arguments)
        for profile in ("flush-only", "reference")}
    case["postgres"] = partial(measure_peer, rate=2_200_000, seconds=3,
                               environment=(*POSTGRES_HIGH_RATE_ENVIRONMENT, "THREADS=2"))
    return case


def build_tournament_case(profile: str, *arguments: str) -> Case:
    return {"rwal": partial(measure_rwal, profile=profile, seconds=TOURNAMENT_SECONDS, arguments=arguments,
                            summarize_report=measurements.summarize_tournament)}


CASES: dict[str, Case] = {
    "latency": build_latency_case("flush-only"),
    # All nodes share one disk, and the peers have no spare.
    "real-disk": build_latency_case("real") | {
        "rwal-no-spare@250k": partial(measure_rwal, profile="real", arguments=[WARMUP, "--nodes=2"])},
    "rates": build_rates_case(),
    "saturation": build_saturation_case(),
    "cpu": {
        "rwal": partial(measure_rwal, arguments=["--connections=8"]),
        "rwal-no-polling": partial(measure_rwal, arguments=["--connections=8", "--set=poll_duration=0s"]),
        "rwal-least-cpu": partial(measure_rwal, arguments=[
            "--connections=8", "--set=poll_duration=0s", "--coalescing-interval=3ms"]),
        "valkey": partial(measure_peer, peer="valkey"),
    },
    "tls": {"rwal": partial(measure_rwal, arguments=[WARMUP, "--tls"])},
    "tournament": build_tournament_case("reference"),
    "tournament-1": build_tournament_case("reference", "--connections=1"),
    "tournament-10000": build_tournament_case("reference", "--connections=10000"),
    "tournament-real": build_tournament_case("real"),
    "step": {"rwal": measurements.measure_step},
    "failover": {"rwal": measurements.measure_failover},
    "replay": {"rwal": partial(measure_rwal, arguments=["--checkpoint-interval=0s", "--replay"],
                               summarize_report=measurements.summarize_replay)},
    "restart": {"rwal": measurements.measure_restart},
    "idle": {"rwal": measurements.measure_idle},
    "wallet": {"rwal": measurements.measure_wallet},
    "many-logs": {"rwal": measurements.measure_many_logs},
    "clients": {
        "apis": client_measurements.measure_apis,
        "python": client_measurements.measure_python,
        "commands": client_measurements.measure_commands,
    },
}
