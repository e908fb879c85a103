"""Random faults of engines and nodes, and a restore, for pairs of instances of the example engines."""

import random
import shutil
import signal
import time
from collections.abc import Callable
from contextlib import AbstractContextManager

import node_faults
from certificates import remove_certificate
from deployment import NODES, TIMEOUT_SECONDS, Deployment, wait_until
from engine_instances import Instance, check_rocksdb, check_wallet, start_rocksdb, start_wallet

ENGINE_SIGNALS = (signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM)
NODE_FAULTS: tuple[Callable[[Deployment, str], AbstractContextManager[None]], ...] = (
    node_faults.kill_process, node_faults.pause_process, node_faults.cut_power)
COMMIT_TIMEOUT_SECONDS = 1
EXPECTED_ERRORS = ("writer_fenced", "unavailable", "outcome_unknown", "interrupted before the takeover")


class EnginePair:
    """Two databases of one engine, and a supervisor that restarts their instances as followers."""

    def __init__(self, deployment: Deployment, name: str, start_engine: Callable[..., Instance],
                 check_database: Callable[[Deployment, str], None]) -> None:
        self.databases = (f"{name}-a", f"{name}-b")
        self.check_database = check_database
        self.start_count = 0
        self._deployment = deployment
        self._start_engine = start_engine
        self._instances = {database: self._start_follower(database) for database in self.databases}

    def start_instance(self, database: str, *options: str, timeout: str = "30s") -> Instance:
        self.start_count += 1
        return self._start_engine(self._deployment, f"{database}-{self.start_count}", *options,
                                  database=database, timeout=timeout)

    def wait_for_active_instance(self) -> Instance:
        initial_bytes: dict[Instance, int] = {}

        def list_active_instances() -> list[Instance]:
            self._restart_exited_instances()
            sizes = {instance: instance.get_acknowledged_bytes() for instance in self._instances.values()}
            active[:] = [instance for instance, size in sizes.items()
                         if size > initial_bytes.setdefault(instance, size) + 1000]
            return active

        active: list[Instance] = []
        wait_until(list_active_instances)
        return active[0]

    def stop_and_check(self) -> None:
        self.wait_for_active_instance()
        for instance in self._instances.values():
            instance.process.kill()
            instance.process.wait(TIMEOUT_SECONDS)
        for database in self.databases:
            self.check_database(self._deployment, database)

    def _start_follower(self, database: str) -> Instance:
        return self.start_instance(database, "--follow", timeout=f"{COMMIT_TIMEOUT_SECONDS}s")

    def _restart_exited_instances(self) -> None:
        for database, instance in self._instances.items():
            if (exit_status := instance.process.poll()) is None:
                continue
            errors = instance.wait_for_exit(exit_status)[1]
            is_expected_error = exit_status == 1 and any(text in errors for text in EXPECTED_ERRORS)
            assert is_expected_error or exit_status in (0, -signal.SIGKILL), f"{exit_status=}: {errors}"
            self._instances[database] = self._start_follower(database)


def create_engine_pairs(deployment: Deployment) -> list[EnginePair]:
    return [EnginePair(deployment, "wallet", start_wallet, check_wallet),
            EnginePair(deployment, "rocksdb", start_rocksdb, check_rocksdb)]


def inject_random_faults(deployment: Deployment, pairs: list[EnginePair], generator: random.Random,
                         fault_count: int) -> None:
    """Every third fault pauses all nodes beyond the commit timeout. The others hit a node and the engines."""
    for index in range(fault_count):
        nodes_by_role = deployment.wait_until_synchronized()
        processes = [pair.wait_for_active_instance().process for pair in pairs]
        if index % 3 == 1:
            deployment.signal_nodes(signal.SIGSTOP, *NODES)
            time.sleep(COMMIT_TIMEOUT_SECONDS * generator.uniform(1.1, 1.5))
            deployment.signal_nodes(signal.SIGCONT, *NODES)
            continue
        node = nodes_by_role[generator.choice(["primary", "primary", "standby", "spare"])]
        with generator.choice(NODE_FAULTS)(deployment, node):
            for process in processes:
                time.sleep(generator.uniform(0, 0.2))
                process.send_signal(generator.choice(ENGINE_SIGNALS))
            time.sleep(generator.uniform(0, 1))
        for process in processes:
            process.send_signal(signal.SIGCONT)


def check_restore(deployment: Deployment, pairs: list[EnginePair]) -> None:
    """Restores the log to its current end, after the first database of each stopped pair has gone beyond."""
    def run_instances(database_index: int, min_lsn: int) -> int:
        instances = [pair.start_instance(pair.databases[database_index]) for pair in pairs]
        for instance in instances:
            instance.wait_for_results()
        deployment.wait_for_status(lambda status: status["commit_lsn"] > min_lsn)
        for instance in instances:
            instance.stop_load()
            if database_index == 0:
                instance.acknowledgment_path.unlink()
        return int(deployment.get_status()["commit_lsn"])

    fork_lsn = deployment.get_status()["commit_lsn"]
    lost_end_lsn = run_instances(0, fork_lsn)
    deployment.wait_for_status(lambda status: status["archived_lsn"] >= fork_lsn)
    for node in NODES:
        deployment.kill_node(node)
    for node in NODES:
        shutil.rmtree(deployment.get_data_directory(node))
    deployment.config_path.write_text(f'log_name = "restored"\n{deployment.config_path.read_text()}')
    if deployment.config_path.with_name("certs").exists():
        for name, role in {"admin": "admin", **dict.fromkeys(NODES, "node")}.items():
            remove_certificate(deployment, name)
            deployment.run_executable("certs", "issue", "--directory=cluster/certs", f"--role={role}",
                                      f"--name={name}", "--log-name=restored", "--host=127.0.0.1")
    deployment.run_command("restore", "--node=n1", f"--to-lsn={fork_lsn}")
    for node in NODES:
        deployment.start_node(node)
    deployment.wait_until_synchronized()

    run_instances(1, lost_end_lsn)
    for pair in pairs:
        pair.check_database(deployment, pair.databases[1])
        assert "log_mismatch" in pair.start_instance(pair.databases[0]).wait_for_exit(1)[1]
