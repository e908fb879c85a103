"""Each `run_` function is one trial. It starts on a loaded cluster whose nodes are all synchronized."""

import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass, field
from typing import Any

from deployment import Deployment, JsonObject, get_node_status, has_problem
from node_faults import kill_process, pause_process, restart_all_nodes

# Covers the detection of a failure and the second in which latency must return to normal.
OBSERVATION_SECONDS = 1.8

# The first argument is a Deployment, or the subclass that the fault requires.
NodeFault = Callable[[Any, str], AbstractContextManager[None]]


@dataclass
class Trial:
    deployment: Deployment
    nodes_by_role: dict[str, str]
    time_scale: float
    metrics: dict[str, float] = field(default_factory=dict)
    start_time: float = 0
    end_time: float = 0

    @contextmanager
    def mark_window(self, min_seconds: float = OBSERVATION_SECONDS) -> Iterator[None]:
        """Selects the part of the timeline to measure: the block, extended to `min_seconds`."""
        self.start_time = time.time()
        yield
        time.sleep(max(0, self.start_time + min_seconds - time.time()))
        self.end_time = time.time()

    @contextmanager
    def measure_duration(self, metric: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.metrics[metric] = 1000 * (time.monotonic() - start_time)


def run_node_fault(inject_fault: NodeFault, role: str, trial: Trial) -> None:
    with ExitStack() as fault, trial.mark_window():
        fault.enter_context(inject_fault(trial.deployment, trial.nodes_by_role[role]))


def run_switchover(trial: Trial) -> None:
    with trial.mark_window():
        trial.deployment.run_command("switchover")


def run_etcd_outage(trial: Trial) -> None:
    with pause_process(trial.deployment, "etcd1"):
        run_steady_load(OBSERVATION_SECONDS, trial)


def run_short_pauses(trial: Trial) -> None:
    with trial.mark_window():
        for role in "primary", "standby":
            with pause_process(trial.deployment, trial.nodes_by_role[role]):
                time.sleep(0.1)
            time.sleep(0.8)


def run_short_stalls(trial: Trial) -> None:
    with trial.mark_window():
        for role in "primary", "standby":
            trial.deployment.inject_fault(trial.nodes_by_role[role], "--stall=10ms")
            time.sleep(1)


def run_stall_of_all_disks(trial: Trial) -> None:
    stall_ms = round(10_000 * trial.time_scale)
    with trial.mark_window(stall_ms / 1000 + 2 * OBSERVATION_SECONDS):
        for role in "spare", "standby", "primary":
            trial.deployment.inject_fault(trial.nodes_by_role[role], f"--stall={stall_ms}ms")


def run_steady_load(seconds: float, trial: Trial) -> None:
    with trial.mark_window():
        time.sleep(seconds * trial.time_scale)


def run_standby_replacement(inject_fault: NodeFault, trial: Trial) -> None:
    standby = trial.nodes_by_role["standby"]
    with trial.mark_window(), inject_fault(trial.deployment, standby), trial.measure_duration("replacement"):
        trial.deployment.wait_until_replaced(standby)


def run_spare_return(stop_node: NodeFault, stopped_seconds: float, trial: Trial) -> None:
    spare = trial.nodes_by_role["spare"]
    trial.deployment.wait_for_status(lambda status: status["first_lsn"] > 1)
    with stop_node(trial.deployment, spare):
        time.sleep(stopped_seconds * trial.time_scale)
    with trial.mark_window(min_seconds=0.1), trial.measure_duration("catch_up"):
        trial.deployment.wait_for_status(lambda status: get_node_status(status, spare)["synchronized"])


def run_full_log(trial: Trial) -> None:
    def advance_checkpoint(lsn: int) -> None:
        deployment.run_command("checkpoint", "--consumer=ledger", f"--lsn={lsn}", "--timeout=60s")

    def wait_until_full() -> JsonObject:
        return deployment.wait_for_status(
            lambda status: has_problem(status, "log_full") and has_problem(status, "ledger"))

    deployment = trial.deployment
    advance_checkpoint(deployment.get_status()["commit_lsn"])
    primary = wait_until_full()["primary"]
    with kill_process(deployment, primary), trial.measure_duration("failover"):
        wait_until_full()
    with trial.measure_duration("restart"):
        restart_all_nodes(deployment)
        commit_lsn = wait_until_full()["commit_lsn"]
    time.sleep(OBSERVATION_SECONDS)
    with trial.mark_window():
        advance_checkpoint(commit_lsn)
