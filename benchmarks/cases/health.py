"""Slow links, a second failure, and the truth of `can_fail_over`. Times are in milliseconds."""

import random
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from dataclasses import replace
from functools import partial

import conditions
from cases.faults import summarize_scenario
from deployment import NODES, Deployment, format_commit_line, list_members
from link_faults import JumboFrameDeployment, SlowLinkDeployment
from measurements import NORMAL_RATE, Case, MeasurementOptions, Metrics, start_reference_cluster
from node_faults import kill_process, pause_process, stall_disk
from scenario_run import BYTES_PER_COMMIT
from scenarios import MEMBER_ROLES, Scenario
from trials import NodeFault, Trial

DETECTION_SECONDS = 15
# The policy needs this long to see that a replacement has helped.
SETTLING_SECONDS = 3
ETCD_CONDITIONS: list[Callable[[Deployment], AbstractContextManager[None]]] = [
    conditions.stop_etcd, conditions.raise_quota_alarm, conditions.restore_old_record,
    conditions.enable_etcd_authentication]
NODE_CONDITIONS: list[NodeFault] = [conditions.run_duplicate_process, stall_disk, pause_process]


def build_link_fault(fault: str, role: str, rate: int) -> NodeFault:
    if fault != "limit":
        return SlowLinkDeployment.delay_link if fault == "delay" else SlowLinkDeployment.lose_packets
    # Each member sends the log once, and each node receives it once.
    log_rate = rate * BYTES_PER_COMMIT
    return partial(SlowLinkDeployment.limit_link, send_rate=log_rate // 2,
                   receive_rate=log_rate // 2 if role == "standby" else log_rate)


def run_replacement(inject_fault: NodeFault, role: str, trial: Trial) -> None:
    node = trial.nodes_by_role[role]
    time.sleep(SETTLING_SECONDS)
    with inject_fault(trial.deployment, node), trial.mark_window():
        with trial.measure_duration("replacement"):
            trial.deployment.wait_until_replaced(node)
        time.sleep(SETTLING_SECONDS)


def run_fault_everywhere(inject_fault: NodeFault, seconds: int, trial: Trial) -> None:
    with trial.mark_window(), ExitStack() as faults:
        for node in NODES:
            faults.enter_context(inject_fault(trial.deployment, node))
        time.sleep(seconds)


def run_second_failure(role: str, lag_seconds: float, trial: Trial) -> None:
    deployment, spare = trial.deployment, trial.nodes_by_role["spare"]
    with pause_process(deployment, spare):
        time.sleep(lag_seconds)
    with ExitStack() as fault, trial.mark_window(min_seconds=6):
        fault.enter_context(kill_process(deployment, trial.nodes_by_role[role]))


def run_flag_sampling(seconds: int, trial: Trial) -> None:
    samples = []
    with trial.mark_window():
        while time.time() < trial.start_time + seconds:
            samples.append(trial.deployment.get_status()["can_fail_over"])
            time.sleep(0.05)
    trial.metrics["can_fail_over%"] = 100 * sum(samples) / len(samples)


def measure_links(
    run_trial: Callable[[Trial], None], fault: str, metrics: tuple[str, ...], options: MeasurementOptions
) -> Metrics:
    deployment_class = JumboFrameDeployment if fault == "delay" else SlowLinkDeployment
    scenario = Scenario(run_trial, metrics, "replacement" not in metrics, deployment_class)
    return summarize_scenario(scenario, replace(options, rate=options.get_rate(NORMAL_RATE)))


def measure_slow_link(fault: str, role: str, options: MeasurementOptions) -> Metrics:
    run_trial = partial(run_replacement, build_link_fault(fault, role, options.get_rate(NORMAL_RATE)), role)
    return measure_links(run_trial, fault, ("replacement", "epochs", "p99_ratio"), options)


def measure_slow_network(fault: str, options: MeasurementOptions) -> Metrics:
    inject_fault = build_link_fault(fault, "primary", options.get_rate(NORMAL_RATE))
    if fault == "delay":
        inject_fault = partial(SlowLinkDeployment.delay_link, seconds=0.01)
    run_trial = partial(run_fault_everywhere, inject_fault, options.get_seconds(600))
    return measure_links(run_trial, fault, ("epochs",), options)


def measure_second_failure(role: str, options: MeasurementOptions) -> Metrics:
    lag_seconds = options.scale_value(1_000_000_000) / (options.get_rate() * BYTES_PER_COMMIT)
    run_trial = partial(run_second_failure, role, lag_seconds)
    return summarize_scenario(Scenario(run_trial), options)


def measure_healthy_flag(options: MeasurementOptions) -> Metrics:
    run_trial = partial(run_flag_sampling, options.get_seconds(90))
    return summarize_scenario(Scenario(run_trial, ("can_fail_over%", "epochs"), is_long=True), options)


def run_random_conditions(seed: int, options: MeasurementOptions) -> float | None:
    """Returns the time from the kill of a member to a confirmation, or None if `can_fail_over` was false."""
    generator = random.Random(seed)
    options = replace(options, uses_tls=False)  # The additional node has no certificate.
    with start_reference_cluster(options, log_budget="256MiB") as deployment, ExitStack() as exit_stack:
        # A node could not join after another fault, and one condition of etcd prevents another.
        faults = [conditions.join_through_primary(deployment, becomes_standby=generator.random() < 0.5),
                  *(condition(deployment, generator.choice(NODES)) for condition in NODE_CONDITIONS),
                  generator.choice(ETCD_CONDITIONS)(deployment)]
        for index in sorted(generator.sample(range(len(faults)), generator.randint(0, 2))):
            exit_stack.enter_context(faults[index])
        time.sleep(options.get_seconds(DETECTION_SECONDS))
        status = deployment.wait_for_status(bool)
        if not status["can_fail_over"]:
            return None
        start_time = time.monotonic()
        deployment.kill_node(generator.choice(list_members(status)))
        deployment.run_command("append", "--timeout=10s", input_text=format_commit_line("payout"))
        end_time = time.monotonic()
    return 1000 * (end_time - start_time)


def measure_random_conditions(options: MeasurementOptions) -> Metrics:
    results = [run_random_conditions(seed, options) for seed in range(options.trial_count)]
    resume_times = [result for result in results if result is not None]
    return {"runs": len(results), "could_fail_over": len(resume_times),
            "resume": max(resume_times, default=0)}


CASES: dict[str, Case] = {
    **{f"link-{fault}": {role: partial(measure_slow_link, fault, role) for role in MEMBER_ROLES}
       for fault in ("delay", "loss", "limit")},
    **{f"network-{fault}": partial(measure_slow_network, fault) for fault in ("delay", "limit")},
    "second-failure": {role: partial(measure_second_failure, role) for role in MEMBER_ROLES},
    "healthy-flag": measure_healthy_flag,
    "random-conditions": measure_random_conditions,
}
