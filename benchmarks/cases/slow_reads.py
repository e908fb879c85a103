"""`rwal read` of the first commits of a longer log, over a slow link."""

import json
import time
from functools import partial

from cases.clients import verify_items
from isolated_deployment import IsolatedDeployment
from measurements import Case, MeasurementOptions, Metrics, create_deployment

RECORD_BYTES = 750


def measure_slow_read(options: MeasurementOptions, megabits_per_second: float) -> Metrics:
    """`link%` is the rate of the printed records. `bytes_ratio` is the link's traffic divided by them."""
    commit_count = options.scale_value(1000)
    records = [f"{index:0{RECORD_BYTES}}" for index in range(10 * commit_count)]
    with create_deployment(options.base_port, IsolatedDeployment) as deployment:
        assert isinstance(deployment, IsolatedDeployment)
        deployment.start_cluster(*options.list_cluster_options())
        deployment.append_records(records)
        deployment.run_on_host(
            "router", f"tc qdisc add dev client root tbf rate {megabits_per_second}mbit burst 8k limit 64k")
        start_time = time.monotonic()
        output = deployment.run_command("read", f"--to={commit_count}")
        seconds = time.monotonic() - start_time
        [queue] = json.loads(deployment.run_program(
            "nsenter", "--net=/run/netns/router", "tc", "-s", "-j", "qdisc", "show", "dev", "client").stdout)
    verify_items((json.loads(line)["records"][0] for line in output.splitlines()), records[:commit_count])
    byte_count = commit_count * RECORD_BYTES
    return {"link%": 100 * 8 * byte_count / seconds / megabits_per_second / 1e6,
            "bytes_ratio": queue["bytes"] / byte_count}


CASES: dict[str, Case] = {
    "slow-read": {f"{rate}mbit": partial(measure_slow_read, megabits_per_second=rate) for rate in (10, 1)}}
