"""A cluster for the failover cases, with one log or with the platform's logs, and the load on it."""

import json
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field

from deployment import Deployment, JsonObject, list_members
from isolated_deployment import ETCD_MEMBERS
from link_faults import JumboFrameDeployment
from many_logs import create_logs, list_logs, wait_for_logs
from measurements import REPORT_TIMEOUT_SECONDS, MeasurementOptions, create_deployment
from node_faults import REFERENCE_PROFILE

RACK_COUNT = 3
MAX_NODE_COUNT = 12
TIMELINE_INTERVAL_MS = 10
# SIGTERM ends the load earlier.
MAX_LOAD_SECONDS = 900
# `rwal switchover` mostly waits.
SWITCHOVER_JOB_COUNT = 96


def list_node_names(node_count: int) -> list[str]:
    return [f"n{number}" for number in range(1, node_count + 1)]


def get_rack(node: str) -> str:
    """As `rwal dev` assigns it."""
    return f"rack{(int(node[1:]) - 1) % RACK_COUNT + 1}"


class RoutedDeployment(JumboFrameDeployment):
    """Has the nodes and racks of `rwal dev`, behind a router that can drop their packets."""

    client_hosts = ("client",)
    addresses = {host: f"10.0.{index}.5" for index, host in
                 enumerate([*list_node_names(MAX_NODE_COUNT), *ETCD_MEMBERS, "client"], 1)}

    def get_rack(self, node: str) -> str:
        return get_rack(node)

    def issue_log_certificates(self) -> None:
        self._issue_certificate("admin", "--role=admin", "--log-name=default", "--log=*")
        for node in self.nodes:
            self._issue_certificate(node, "--role=node", "--log-name=default")


@dataclass(frozen=True)
class Load:
    """A `log_count` of zero uses the initial log."""

    node_count: int
    log_count: int
    rate: int
    hot_log_rate: int = 0

    def apply_scale(self, options: MeasurementOptions) -> "Load":
        rack_size = min(options.scale_value(self.node_count // RACK_COUNT), MAX_NODE_COUNT // RACK_COUNT)
        return Load(RACK_COUNT * rack_size, options.scale_value(self.log_count), options.get_rate(self.rate),
                    options.scale_value(self.hot_log_rate))

    def list_bench_options(self) -> list[str]:
        if not self.log_count:
            return [f"--rate={self.rate}", "--writers=64", "--connections=2"]
        return [f"--rate={self.rate}", f"--logs={self.log_count}", f"--hot-log-rate={self.hot_log_rate}",
                "--clients=4"]


@dataclass
class LoadRun:
    busiest_log: str
    start_time: float
    report: JsonObject = field(default_factory=dict)  # Set at the end of the run.


@dataclass(frozen=True)
class FailoverCluster:
    deployment: Deployment
    load: Load

    def list_nodes(self) -> list[str]:
        return list_node_names(self.load.node_count)

    def list_logs(self) -> dict[str, JsonObject]:
        """Returns the logs that have load."""
        if not self.load.log_count:
            return {"default": self.deployment.get_status()}
        return {name: log for name, log in list_logs(self.deployment).items() if name != "default"}

    def wait_until_synchronized(self) -> None:
        self.deployment.wait_until_synchronized()
        if self.load.log_count:
            wait_for_logs(self.deployment, lambda log: log["can_fail_over"])

    def restore_roles(self) -> dict[str, JsonObject]:
        """Returns the logs. The nodes would restore the roles later. A node without any fails cheaply."""
        def restore_pair(log: JsonObject) -> None:
            primary, standby = log["replicas"][:2]
            for node in [primary] if log["primary"] == standby else [standby, primary]:
                self.deployment.run_command("switchover", f"--log={log['log']}", f"--to={node}",
                                            expected_status=None)

        self.wait_until_synchronized()
        if not self.load.log_count:
            return self.list_logs()
        with ThreadPoolExecutor(SWITCHOVER_JOB_COUNT) as executor:
            list(executor.map(restore_pair, (log for log in self.list_logs().values()
                                             if list_members(log) != log["replicas"][:2])))
        self.wait_until_synchronized()
        return self.list_logs()

    @contextmanager
    def run_load(self, *options: str) -> Iterator[LoadRun]:
        """The load lasts as long as the block. Fails unless every commit passes the verification."""
        deployment = self.deployment
        bench = deployment.start_process(
            deployment.executable, "bench", f"--config={deployment.config_path}", "--json",
            f"--duration={MAX_LOAD_SECONDS}s", f"--timeline-interval={TIMELINE_INTERVAL_MS}ms",
            *self.load.list_bench_options(), *options, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
            text=True)
        assert bench.stderr
        busiest_log, line = "" if self.load.log_count else "default", ""
        while not busiest_log:
            previous_line, line = line, bench.stderr.readline()
            assert line, f"`rwal bench` has ended before its load: {previous_line}"
            busiest_log = line.partition("busiest_log=")[2].strip()
        if not self.load.log_count:
            initial_lsn = deployment.get_status()["commit_lsn"]
            deployment.wait_for_status(lambda status: status["commit_lsn"] > initial_lsn or bench.poll())
        run = LoadRun(busiest_log, time.time())
        yield run
        bench.terminate()
        output, errors = bench.communicate(timeout=REPORT_TIMEOUT_SECONDS)
        assert bench.returncode == 0, f"`rwal bench` has exit_status={bench.returncode}: {errors}"
        run.report = json.loads(output)


@contextmanager
def start_failover_cluster(options: MeasurementOptions, load: Load,
                           is_routed: bool = False) -> Iterator[FailoverCluster]:
    """With TLS, reference disks and three members of etcd."""
    settings = ["--tls", "--etcd-members=3", *REFERENCE_PROFILE, "--set=log_budget=4GB"]
    settings += ["--set=node_budget=4GB"] if load.log_count else []
    with create_deployment(options.base_port, RoutedDeployment if is_routed else Deployment) as deployment:
        if isinstance(deployment, RoutedDeployment):
            deployment.nodes = list_node_names(load.node_count)
            deployment.waits_for_prewriting = not load.log_count
        else:
            settings += [f"--nodes={load.node_count}", f"--racks={RACK_COUNT}"]
        deployment.start_cluster(*options.list_cluster_options(*settings))
        if load.log_count:
            create_logs(deployment, *(f"log-{number}" for number in range(1, load.log_count + 1)))
        yield FailoverCluster(deployment, load)
