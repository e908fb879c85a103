"""The faults of the failover cases. Each function injects one under load, and returns once it has ended."""

import json
import random
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass, field
from functools import partial

import node_faults
from deployment import Deployment, JsonObject, list_members
from etcd_control import run_etcdctl
from failover_cluster import FailoverCluster, RoutedDeployment, get_rack
from isolated_deployment import ETCD_MEMBERS
from measurements import Metrics

# Covers the epoch changes and their backlog.
FAULT_SECONDS = 2
# A lasting condition may delay commits for this long.
REACTION_SECONDS = 3
LASTING_SECONDS = 8
# Over twice the delay after which a recovered node gets its roles back.
RETURN_TEST_SECONDS = 25
RETURN_TIMEOUT_SECONDS = 120
DOWNTIME_SECONDS = 3
FAR_ROUND_TRIP_SECONDS = 0.012
NEAR_ROUND_TRIP_SECONDS = 0.001
SITE_SETTLING_SECONDS = 12


@dataclass
class FailoverTrial:
    cluster: FailoverCluster
    logs: dict[str, JsonObject]  # Before the fault.
    node: str  # A member of the busiest log.
    partner: str  # Its other member.
    random: random.Random
    failed_nodes: set[str] = field(default_factory=set)
    start_time: float = 0
    end_time: float = 0
    metrics: Metrics = field(default_factory=dict)

    @property
    def deployment(self) -> Deployment:
        return self.cluster.deployment

    @property
    def routed_deployment(self) -> RoutedDeployment:
        assert isinstance(self.deployment, RoutedDeployment)
        return self.deployment

    @contextmanager
    def mark_window(self, *failed_nodes: str) -> Iterator[None]:
        """The commits that arrive during the block are measured."""
        self.failed_nodes = set(failed_nodes)
        self.start_time = time.time()
        yield
        self.end_time = time.time()

    def list_affected_logs(self) -> set[str]:
        return {name for name, log in self.logs.items() if self.failed_nodes & set(list_members(log))}


@dataclass(frozen=True)
class Fault:
    inject: Callable[[FailoverTrial], None]
    is_routed: bool = False
    # From the start of `inject` to the start of the p99 of each log. None if only the slowest commit counts.
    warmup_seconds: float | None = None
    has_roles: bool = True  # The trials alternate between the primary and the standby.
    max_trial_count: int | None = None
    load_factor: float = 1


def hold_fault(trial: FailoverTrial, fault: AbstractContextManager[None],
               seconds: float = FAULT_SECONDS) -> None:
    with ExitStack() as exit_stack, trial.mark_window(trial.node):
        exit_stack.enter_context(fault)
        time.sleep(seconds)


def run_node_fault(inject_fault: Callable[[Deployment, str], AbstractContextManager[None]],
                   trial: FailoverTrial, seconds: float = FAULT_SECONDS) -> None:
    hold_fault(trial, inject_fault(trial.deployment, trial.node), seconds)


def run_partition(drops_output: bool, drops_input: bool, trial: FailoverTrial) -> None:
    deployment = trial.routed_deployment
    hosts = [host for host in deployment.addresses if host != trial.node]
    links = [(trial.node, host) for host in hosts if drops_output]
    links += [(host, trial.node) for host in hosts if drops_input]
    hold_fault(trial, deployment.drop_packets(links))


def run_peer_loss(trial: FailoverTrial) -> None:
    pair = {trial.node, trial.partner}
    trial.logs = {name: log for name, log in trial.logs.items() if set(list_members(log)) == pair}
    hold_fault(trial, trial.routed_deployment.drop_packets([(trial.node, trial.partner),
                                                            (trial.partner, trial.node)]))


def run_rolling_restart(trial: FailoverTrial) -> None:
    with trial.mark_window():
        for node in trial.cluster.list_nodes():
            trial.deployment.kill_node(node, signal.SIGTERM)
            trial.deployment.start_node(node)
            trial.cluster.wait_until_synchronized()


def find_etcd_leader(deployment: Deployment) -> str:
    output = run_etcdctl(deployment, "endpoint", "status", "--cluster", "--write-out=json")
    entries = sorted(json.loads(output), key=lambda entry: str(entry["Endpoint"]))
    return next(member for member, entry in zip(ETCD_MEMBERS, entries)
                if entry["Status"]["leader"] == entry["Status"]["header"]["member_id"])


def run_rack_loss(trial: FailoverTrial) -> None:
    """The processes freeze, because the machines of a rack without power close no connection."""
    nodes = [node for node in trial.cluster.list_nodes() if get_rack(node) == get_rack(trial.node)]
    processes = [find_etcd_leader(trial.deployment), *nodes]
    with trial.mark_window(*nodes):
        trial.deployment.signal_nodes(signal.SIGSTOP, *processes)
        time.sleep(FAULT_SECONDS + 1)
    trial.deployment.signal_nodes(signal.SIGCONT, *processes)


def repeat_action(action: Callable[[], None], interval_seconds: float, seconds: float) -> None:
    start_time = time.monotonic()
    for index in range(round(seconds / interval_seconds)):
        action()
        time.sleep(max(0, start_time + (index + 1) * interval_seconds - time.monotonic()))


def run_slow_disk(trial: FailoverTrial, seconds: float = LASTING_SECONDS) -> None:
    hold_fault(trial, node_faults.delay_flushes(trial.deployment, trial.node, delay="5ms"), seconds)


def run_periodic_stalls(trial: FailoverTrial, seconds: float = LASTING_SECONDS) -> None:
    def stall_disk() -> None:
        trial.deployment.inject_fault(trial.node, f"--stall={trial.random.randint(50, 150)}ms")

    with trial.mark_window(trial.node):
        repeat_action(stall_disk, 1, seconds)


def run_role_return(run_condition: Callable[[FailoverTrial, float], None], trial: FailoverTrial) -> None:
    """`roles` has those of the node before and at the end of the condition."""
    def count_roles() -> int:
        return sum(trial.node in list_members(log) for log in trial.cluster.list_logs().values())

    initial_count = count_roles()
    run_condition(trial, RETURN_TEST_SECONDS)
    trial.metrics["roles"] = [initial_count, count_roles()]
    while count_roles() < 0.9 * initial_count:
        assert time.time() < trial.end_time + RETURN_TIMEOUT_SECONDS, f"node={trial.node} lacks its roles"
        time.sleep(1)
    trial.metrics["returned_s"] = time.time() - trial.end_time


def run_node_return(trial: FailoverTrial) -> None:
    with node_faults.kill_process(trial.deployment, trial.node):
        time.sleep(DOWNTIME_SECONDS)
    with trial.mark_window():
        trial.cluster.wait_until_synchronized()
    trial.metrics["catch_up"] = 1000 * (trial.end_time - trial.start_time)


def run_stall_of_all_disks(trial: FailoverTrial) -> None:
    with trial.mark_window():
        trial.deployment.run_command("inject", "--stall=300ms",
                                     *(f"--node={node}" for node in trial.cluster.list_nodes()))
        time.sleep(FAULT_SECONDS)


def run_host_pauses(trial: FailoverTrial) -> None:
    """Without an epoch change, the latency is that of a fixed `failure_timeout`."""
    def pause_node() -> None:
        end_time = time.monotonic() + trial.random.uniform(0.005, 0.03)
        with node_faults.pause_process(trial.deployment, trial.random.choice(trial.cluster.list_nodes())):
            time.sleep(max(0, end_time - time.monotonic()))

    with trial.mark_window():
        repeat_action(pause_node, 0.25, LASTING_SECONDS)


def run_noisy_host(trial: FailoverTrial) -> None:
    """Each node pauses twice per second, mostly briefly, and for over 250 ms in one of seven pauses."""
    def pause_repeatedly(node: str, generator: random.Random) -> None:
        while time.time() < trial.start_time + LASTING_SECONDS:
            time.sleep(generator.uniform(0, 0.8))
            with node_faults.pause_process(trial.deployment, node):
                time.sleep(0.4 * generator.random() ** 3)

    nodes = trial.cluster.list_nodes()
    with trial.mark_window(), ThreadPoolExecutor(len(nodes)) as executor:
        list(executor.map(pause_repeatedly, nodes, [random.Random(trial.random.random()) for _ in nodes]))


def run_site_losses(trial: FailoverTrial) -> None:
    """`far_logs` counts the logs with a member at the far site, at first and after each loss."""
    def count_far_logs() -> int:
        time.sleep(SITE_SETTLING_SECONDS)
        return sum("rack3" in map(get_rack, list_members(log)) for log in trial.cluster.list_logs().values())

    deployment = trial.routed_deployment
    delays = {"rack1": NEAR_ROUND_TRIP_SECONDS, "rack3": FAR_ROUND_TRIP_SECONDS}
    with ExitStack() as exit_stack:
        for node in deployment.nodes:
            if seconds := delays.get(get_rack(node)):
                exit_stack.enter_context(deployment.delay_link(node, seconds))
        far_counts: list[float] = [count_far_logs()]
        with trial.mark_window():
            for rack in "rack1", "rack2", "rack3":
                nodes = [node for node in deployment.nodes if get_rack(node) == rack]
                deployment.signal_nodes(signal.SIGSTOP, *nodes)
                time.sleep(FAULT_SECONDS)
                deployment.signal_nodes(signal.SIGCONT, *nodes)
                far_counts.append(count_far_logs())
    trial.metrics["far_logs"] = far_counts


FAULTS = {
    "kill": Fault(partial(run_node_fault, node_faults.kill_process)),
    "stall": Fault(partial(run_node_fault, partial(node_faults.stall_disk, duration="5s"), seconds=5)),
    "freeze": Fault(partial(run_node_fault, node_faults.pause_process)),
    "partition": Fault(partial(run_partition, True, True), is_routed=True),
    "partition-output": Fault(partial(run_partition, True, False), is_routed=True),
    "partition-input": Fault(partial(run_partition, False, True), is_routed=True),
    "peer-loss": Fault(run_peer_loss, is_routed=True),
    "rolling-restart": Fault(run_rolling_restart, has_roles=False, max_trial_count=5),
    "rack-loss": Fault(run_rack_loss),
    "slow-disk": Fault(run_slow_disk, warmup_seconds=REACTION_SECONDS),
    "slow-disk-return": Fault(partial(run_role_return, run_slow_disk), max_trial_count=1),
    "periodic-stalls-return": Fault(partial(run_role_return, run_periodic_stalls), max_trial_count=1),
    "periodic-stalls": Fault(run_periodic_stalls, warmup_seconds=REACTION_SECONDS),
    "return": Fault(run_node_return, warmup_seconds=DOWNTIME_SECONDS),
    "all-disks-stall": Fault(run_stall_of_all_disks, has_roles=False, max_trial_count=5),
    # A Python process delays the packets of each node, and cannot carry the whole load.
    "sites": Fault(run_site_losses, is_routed=True, has_roles=False, max_trial_count=1, load_factor=0.05),
    "noisy-host": Fault(run_noisy_host, has_roles=False, max_trial_count=3, load_factor=0.25),
    "host-pauses": Fault(run_host_pauses, warmup_seconds=0, has_roles=False, max_trial_count=5),
}
