"""Records what game servers see through random faults of the wallet's instances and of the log's nodes."""

import random
import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

import node_faults
import wallet_protocol
from deployment import NODES, TIMEOUT_SECONDS, JsonObject, wait_until
from engine_instances import check_wallet
from isolated_deployment import ADDRESSES, NODE_PORT, IsolatedDeployment, build_launcher
from wallet_servers import WalletServer, start_bench

COMMIT_TIMEOUT_SECONDS = 1
PLAYER_COUNT = 200
# The deployment has three nodes, so the hosts of the other two are free.
WALLET_HOSTS = ("engine", "n4", "n5")


class WalletDeployment(IsolatedDeployment):
    """Each instance has its own host, and game servers run on the host "client"."""

    client_hosts = ("client", *WALLET_HOSTS)


def start_wallet_server(deployment: IsolatedDeployment, host: str, *options: str) -> WalletServer:
    return WalletServer(deployment, host, *options, address=f"{ADDRESSES[host]}:{NODE_PORT}",
                        launcher=build_launcher(host))


Fault = AbstractContextManager[None]
WalletFault = Callable[[IsolatedDeployment, WalletServer], Fault]


@contextmanager
def kill_wallet(_deployment: IsolatedDeployment, server: WalletServer) -> Iterator[None]:
    server.process.kill()
    yield


@contextmanager
def terminate_wallet(_deployment: IsolatedDeployment, server: WalletServer) -> Iterator[None]:
    server.process.terminate()
    yield


@contextmanager
def pause_wallet(_deployment: IsolatedDeployment, server: WalletServer) -> Iterator[None]:
    server.process.send_signal(signal.SIGSTOP)
    yield
    server.process.send_signal(signal.SIGCONT)


def isolate_wallet(deployment: IsolatedDeployment, server: WalletServer) -> Fault:
    return node_faults.isolate_node(deployment, server.name)


def drop_packets_from_log(deployment: IsolatedDeployment, server: WalletServer) -> Fault:
    """Game servers still reach the instance, which learns neither outcomes nor its fencing."""
    return deployment.drop_packets((node, server.name) for node in NODES)


@contextmanager
def drop_responses(deployment: IsolatedDeployment, server: WalletServer) -> Iterator[None]:
    """The instance executes requests, and is then killed, so only a retry can give their results."""
    with deployment.drop_packets([(server.name, "client")]):
        yield
        server.process.kill()


@contextmanager
def pause_all_nodes(deployment: IsolatedDeployment, _node: str) -> Iterator[None]:
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    time.sleep(COMMIT_TIMEOUT_SECONDS)
    yield
    deployment.signal_nodes(signal.SIGCONT, *NODES)


WALLET_FAULTS: tuple[WalletFault, ...] = (
    kill_wallet, terminate_wallet, pause_wallet, isolate_wallet, drop_packets_from_log, drop_responses)
NODE_FAULTS: tuple[Callable[[IsolatedDeployment, str], Fault], ...] = (
    node_faults.kill_process, node_faults.pause_process, node_faults.cut_power, node_faults.isolate_node,
    pause_all_nodes)


class WalletFaultRun:
    """Three instances, `rwal-wallet bench`, and for each instance a game server that reads only from it."""

    def __init__(self, deployment: IsolatedDeployment, seed: int, rate: int) -> None:
        self.fault_count = 0
        self.servers = [start_wallet_server(deployment, host, f"--timeout={COMMIT_TIMEOUT_SECONDS}s",
                                            "--checkpoint-interval=500ms") for host in WALLET_HOSTS]
        self._deployment = deployment
        self._generator = random.Random(seed)
        self._remaining_faults: list[WalletFault] = []
        self._wait_until(lambda: any(server.is_active() for server in self.servers))
        self._bench = start_bench(deployment, "bench", "--history=bench.history", "--read-percent=30",
                                  f"--players={PLAYER_COUNT}", rate=rate)
        self._readers = []
        for host in WALLET_HOSTS:
            with (deployment.directory / f"{host}.history").open("w") as history:
                self._readers.append(deployment.start_process(
                    sys.executable, Path(wallet_protocol.__file__), ADDRESSES[host], str(NODE_PORT),
                    str(PLAYER_COUNT), *["cluster/certs"] * deployment.uses_tls, stdout=history))

    def run_round(self) -> None:
        """Fails the active instance, and in two of three rounds a node too. Each kind of fault of an
        instance occurs once before any repeats."""
        generator = self._generator
        nodes_by_role = self._deployment.wait_until_synchronized()
        server = self.wait_for_results()
        self._remaining_faults = self._remaining_faults or generator.sample(WALLET_FAULTS, len(WALLET_FAULTS))
        with ExitStack() as faults:
            if generator.random() < 2 / 3:
                node = nodes_by_role[generator.choice(["primary", "primary", "standby", "spare"])]
                faults.enter_context(generator.choice(NODE_FAULTS)(self._deployment, node))
                self.fault_count += 1
                time.sleep(generator.uniform(0, 0.3))
            faults.enter_context(self._remaining_faults.pop()(self._deployment, server))
            self.fault_count += 1
            time.sleep(generator.uniform(0.2, 1.2))

    def finish_run(self) -> tuple[JsonObject, list[str]]:
        """Requires that no request has failed, and audits the databases. Returns report and history."""
        self.wait_for_results()
        self._bench.process.terminate()
        self._wait_until(lambda: self._bench.process.poll() is not None)
        report = self._bench.stop_load()
        for process in *self._readers, *(server.process for server in self.servers):
            process.kill()
            process.wait(TIMEOUT_SECONDS)
        assert report["confirmed_count"] == report["offered_count"], report
        for server in self.servers:
            check_wallet(self._deployment, f"{server.name}.db")
        paths = self._deployment.directory.glob("*.history")
        return report, [line for path in paths for line in path.read_text().splitlines()]

    def _wait_until(self, condition: Callable[[], object]) -> None:
        def supervise_and_check() -> object:
            for server in self.servers:
                server.restart_if_exited()
            return condition()

        wait_until(supervise_and_check, 0.05)

    def wait_for_results(self) -> WalletServer:
        """Waits for new payouts, and until each fenced instance has exited. Returns the active one."""
        def has_progress() -> bool:
            active[:] = [server for server in self.servers if server.is_active()]
            return len(active) == 1 and self._bench.get_acknowledged_bytes() > expected_bytes

        active: list[WalletServer] = []
        expected_bytes = self._bench.get_acknowledged_bytes() + 500
        self._wait_until(has_progress)
        return active[0]
