"""Transfers of a client over a slow link."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from cases.clients import verify_items
from isolated_deployment import IsolatedDeployment
from measurements import Case, MeasurementOptions, Metrics, create_deployment

RECORD_BYTES = 750


@contextmanager
def measure_link(
    deployment: IsolatedDeployment, host: str, device: str, megabits_per_second: float, byte_count: int
) -> Iterator[Metrics]:
    """Limits the output of `device`. Fills the yielded metrics once the caller has transferred `byte_count`.

    `link%` is the rate of those bytes. `bytes_ratio` is the link's traffic divided by them.
    """
    deployment.run_on_host(
        host, f"tc qdisc add dev {device} root tbf rate {megabits_per_second}mbit burst 8k limit 64k")
    metrics: Metrics = {}
    start_time = time.monotonic()
    yield metrics
    metrics["link%"] = 100 * 8 * byte_count / (time.monotonic() - start_time) / megabits_per_second / 1e6
    [queue] = json.loads(deployment.run_program(
        "nsenter", f"--net=/run/netns/{host}", "tc", "-s", "-j", "qdisc", "show", "dev", device).stdout)
    metrics["bytes_ratio"] = queue["bytes"] / byte_count


def measure_slow_read(options: MeasurementOptions, megabits_per_second: float) -> Metrics:
    """`rwal read` prints the first commits of a longer log."""
    commit_count = options.scale_value(1000)
    records = [f"{index:0{RECORD_BYTES}}" for index in range(10 * commit_count)]
    with create_deployment(options.base_port, IsolatedDeployment) as deployment:
        assert isinstance(deployment, IsolatedDeployment)
        deployment.start_cluster(*options.list_cluster_options())
        deployment.append_records(records)
        byte_count = commit_count * RECORD_BYTES
        with measure_link(deployment, "router", "client", megabits_per_second, byte_count) as metrics:
            output = deployment.run_command("read", f"--to={commit_count}")
    verify_items((json.loads(line)["records"][0] for line in output.splitlines()), records[:commit_count])
    return metrics


def measure_slow_commit(options: MeasurementOptions) -> Metrics:
    """`rwal append` sends one commit for 6 s, which exceeds the longest receive timeout of a writer."""
    record = "x" * 750_000
    with create_deployment(options.base_port, IsolatedDeployment) as deployment:
        assert isinstance(deployment, IsolatedDeployment)
        deployment.start_cluster(*options.list_cluster_options())
        with measure_link(deployment, "client", "eth0", 1, len(record)) as metrics:
            deployment.append_records([record])
        verify_items(deployment.read_records(), [record])
    return metrics


CASES: dict[str, Case] = {
    "slow-read": {f"{rate}mbit": partial(measure_slow_read, megabits_per_second=rate) for rate in (10, 1)},
    "slow-commit": measure_slow_commit}
