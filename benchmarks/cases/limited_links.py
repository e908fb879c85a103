"""One log on links that barely carry its load. `use%` is the confirmed share of what the links allow."""

import json
import random
import subprocess
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from statistics import fmean

from deployment import NODES
from link_faults import JumboFrameDeployment
from measurements import Case, MeasurementOptions, Metrics, start_reference_cluster, summarize_load
from node_faults import restart_all_nodes
from scenario_run import BYTES_PER_COMMIT

HOSTS = (*NODES, "client")
LINK_RATE = 150_000  # Commits per second.
ONE_WAY_DELAY_SECONDS = 0.001
CHANGE_INTERVAL_SECONDS = 2

# Returns the rate of a host as a multiple of LINK_RATE, for its role and the next interval.
RateModel = Callable[[str, random.Random], float]


def redirect_traffic(deployment: JumboFrameDeployment) -> None:
    """Passes both directions of each host through one queue, like a tunnel that is limited by a core."""
    for host in HOSTS:
        redirection = f"protocol ip u32 match u32 0 0 action mirred egress redirect dev {host}-queue"
        deployment.run_on_host("router", f"""
            ip link add {host}-queue up mtu 60000 type ifb
            tc qdisc add dev {host} ingress
            tc filter add dev {host} parent ffff: {redirection}
            tc qdisc add dev {host} root handle 1: htb
            tc filter add dev {host} parent 1: {redirection}""")


def limit_hosts(deployment: JumboFrameDeployment, rates: dict[str, float]) -> None:
    """`rates` are in commits per second, which each host can both receive and send."""
    deployment.run_on_host("router", "\n".join(
        f"tc qdisc replace dev {host}-queue root tbf rate {2 * rate * BYTES_PER_COMMIT:.0f}bps burst 256k "
        "latency 30ms" for host, rate in rates.items()))


def measure_links(options: MeasurementOptions, load: float, get_factor: RateModel,
                  max_buffer_bytes: int | None = None) -> Metrics:
    """Offers `load` times LINK_RATE. `max_buffer_bytes` limits TCP's window."""
    link_rate = options.get_rate(LINK_RATE)
    generator = random.Random(1)
    log_budget = str(max(10 * link_rate * BYTES_PER_COMMIT, 2**28))
    with (start_reference_cluster(options, log_budget, ["--tls"], JumboFrameDeployment) as deployment,
          ExitStack() as exit_stack):
        assert isinstance(deployment, JumboFrameDeployment)
        redirect_traffic(deployment)
        for host in HOSTS:
            if max_buffer_bytes:
                deployment.run_on_host(
                    host, f"echo 4096 131072 {max_buffer_bytes} >/proc/sys/net/ipv4/tcp_rmem")
            exit_stack.enter_context(deployment.delay_link(host, ONE_WAY_DELAY_SECONDS))
        # A connection keeps the lowest round trip that it has seen.
        restart_all_nodes(deployment)
        hosts_by_role = deployment.wait_until_synchronized() | {"client": "client"}
        first_epoch = deployment.get_status()["epoch"]
        bench = deployment.start_command(
            "bench", "--writers=64", "--connections=2", f"--rate={load * link_rate}", "--json",
            f"--duration={options.get_seconds(30)}s")
        capacities = []
        output: str | None = None
        while output is None:
            rates = {host: link_rate * get_factor(role, generator) for role, host in hosts_by_role.items()}
            limit_hosts(deployment, rates)
            capacities.append(min(rates.values()))
            with suppress(subprocess.TimeoutExpired):
                output = bench.communicate(timeout=CHANGE_INTERVAL_SECONDS)[0]
        assert bench.returncode == 0, f"`rwal bench` has exit_status={bench.returncode}"
        report = json.loads(output)
        epoch_change_count = deployment.get_status()["epoch"] - first_epoch
    timeline = [row["confirmed_per_second"] for row in report["timeline"] if row["offered_per_second"]]
    capacity = min(load * link_rate, fmean(capacities[:1 + len(timeline) // CHANGE_INTERVAL_SECONDS]))
    return {**summarize_load(report), "use%": 100 * fmean(timeline) / capacity,
            "lag": report["reader_lag_ms"]["p99"], "epoch_changes": epoch_change_count,
            "timeline_k/s": [rate / 1000 for rate in timeline]}


def build_measurement(load: float, get_factor: RateModel) -> Case:
    return partial(measure_links, load=load, get_factor=get_factor)


CASES: dict[str, Case] = {
    "links-70": build_measurement(0.7, lambda _role, _generator: 1),
    "links-full": build_measurement(1.1, lambda _role, _generator: 1),
    "links-slow-spare": build_measurement(1.1, lambda role, _generator: 1 if role == "spare" else 1.3),
    "links-small-windows": partial(measure_links, load=0.9, get_factor=lambda _role, _generator: 1,
                                   max_buffer_bytes=256 * 1024),
    "links-varying": build_measurement(1.1, lambda _role, generator: generator.uniform(0.8, 1.6)),
}
