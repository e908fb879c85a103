"""The table of scenarios. benchmarks/faults.md gives the target of each."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import node_faults
import trials
from deployment import Deployment
from isolated_deployment import IsolatedDeployment

FAILOVER_METRICS = ("gap", "slowest", "recovery")
MEMBER_ROLES = ("primary", "standby")


@dataclass(frozen=True)
class Scenario:
    run_trial: Callable[[trials.Trial], None]
    metrics: tuple[str, ...] = FAILOVER_METRICS
    is_long: bool = False  # Runs only one trial.
    deployment_class: type[Deployment] = Deployment
    cluster_options: tuple[str, ...] = ()
    bench_options: tuple[str, ...] = ()
    interval_ms: int = 50  # Of the timeline.
    archive_scheme: str | None = None
    # Bytes per second for the whole run. A setting would also slow the prewriting of segments.
    bandwidths_by_role: dict[str, int] = field(default_factory=dict)


def build_scenarios(rate: int) -> dict[str, Scenario]:
    """Bandwidth caps are proportional to `rate`: 100 MB/s and 50 MB/s at 250,000 commits/s."""
    def bind_fault(inject_fault: trials.NodeFault, role: str) -> Callable[[trials.Trial], None]:
        return partial(trials.run_node_fault, inject_fault, role)

    half_bandwidth, quarter_bandwidth = 400 * rate, 200 * rate
    scenarios: dict[str, Scenario] = {}
    for role in MEMBER_ROLES:
        scenarios |= {
            f"kill-{role}": Scenario(bind_fault(node_faults.kill_process, role)),
            f"pause-{role}": Scenario(bind_fault(node_faults.pause_process, role)),
            f"isolate-{role}": Scenario(bind_fault(node_faults.isolate_node, role),
                                        deployment_class=IsolatedDeployment),
            f"stall-{role}": Scenario(bind_fault(node_faults.stall_disk, role)),
            f"term-{role}": Scenario(bind_fault(node_faults.terminate_process, role)),
        }
    scenarios |= {
        "term-spare": Scenario(bind_fault(node_faults.terminate_process, "spare"), ("gap", "slowest")),
        "switchover": Scenario(trials.run_switchover),
        "reconnect": Scenario(bind_fault(node_faults.kill_process, "primary"),
                              bench_options=("--connections=10000",)),
        "kill-spare": Scenario(bind_fault(node_faults.kill_process, "spare"), ("epochs", "p99_ratio")),
        "etcd-outage": Scenario(trials.run_etcd_outage, ("epochs", "p99_ratio")),
        "short-pauses": Scenario(trials.run_short_pauses, ("epochs", "slowest")),
        "short-stalls": Scenario(trials.run_short_stalls, ("epochs", "slowest")),
        "stall-all": Scenario(trials.run_stall_of_all_disks, ("epochs", "gap", "recovery"), is_long=True),
        "cap-all": Scenario(
            partial(trials.run_steady_load, 15), ("epochs", "utilization%", "light_p99", "light_refused"),
            is_long=True, bench_options=("--light-writer-share=0.01",),
            bandwidths_by_role=dict.fromkeys(("spare", *MEMBER_ROLES), half_bandwidth)),
        "cap-no-spare": Scenario(
            partial(trials.run_steady_load, 10), ("epochs", "utilization%"), is_long=True,
            cluster_options=("--nodes=2",), bandwidths_by_role={"standby": quarter_bandwidth}),
        "cap-standby": Scenario(
            partial(trials.run_standby_replacement,
                    partial(node_faults.cap_bandwidth, limit=str(quarter_bandwidth))), ("replacement",)),
        "delay-standby": Scenario(
            partial(trials.run_standby_replacement, partial(node_faults.delay_flushes, delay="20ms")),
            ("replacement",)),
        "stop-spare": Scenario(partial(trials.run_spare_return, node_faults.kill_process, 60),
                               ("catch_up", "p99_ratio"), is_long=True),
        "wipe-spare": Scenario(partial(trials.run_spare_return, node_faults.wipe_disk, 0),
                               ("catch_up", "p99_ratio"), is_long=True),
        "full-log": Scenario(trials.run_full_log, ("failover", "restart", "resume"), is_long=True,
                             interval_ms=10),
    }
    for scheme in "file", "s3":
        scenarios[f"archive-{scheme}"] = Scenario(
            partial(trials.run_steady_load, 90), ("p99", "replayed%"), is_long=True, archive_scheme=scheme,
            bench_options=("--checkpoint-interval=0s", "--replay"))
    return scenarios
