"""Two instances of each example ledger keep every balance while instances and nodes are killed."""

import random
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import rwal
from binding_programs import (JAVA_TEST_OPTIONS, LANGUAGES, build_go_program, get_java_command,
                              get_python_command)
from deployment import NODES, TIMEOUT_SECONDS, wait_until
from many_logs import create_logs, list_logs, wait_for_logs

CLIENT_COUNT = 4


class LedgerClient:
    """Finds the active instance through discovery, and repeats a request until it has an answer."""

    def __init__(self, log):
        self.log = log
        self.stream = None

    def send_request(self, line):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        answer = ""
        while time.monotonic() < deadline:
            with suppress(OSError, rwal.Error):
                if self.stream is None and (active := self.log.get_active_instance("ledger")):
                    host, port = active.address.split(":")
                    with socket.create_connection((host, int(port)), timeout=5) as connection:
                        self.stream = connection.makefile("rw")
                if self.stream is not None:
                    print(line, file=self.stream, flush=True)
                    answer = self.stream.readline().strip()
                    if answer and answer.split()[0] not in ("error", "transfer", "balances"):
                        return answer
            self.close()
            time.sleep(0.02)
        raise AssertionError(f"request={line!r} has no answer: last_answer={answer!r}")

    def close(self):
        with suppress(OSError):
            if self.stream is not None:
                self.stream.close()
        self.stream = None


class Instances:
    """Restarts an instance that has exited, as a supervisor would: a fenced one exits."""

    def __init__(self, deployment, command):
        self.deployment, self.command = deployment, command
        self.processes = {}

    def restart_exited(self):
        for name in "a", "b":
            if name not in self.processes or self.processes[name].poll() is not None:
                self.processes[name] = self.deployment.start_process(
                    *self.command, self.deployment.config_path, "ledger", name, stdout=subprocess.PIPE)
                self.processes[name].stdout.readline()

    def kill_instance(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def wait_until(self, condition):
        wait_until(lambda: self.restart_exited() or condition(), interval_seconds=0.02)


def run_transfers(log, name, transfers, stopping):
    """Appends each transfer that the ledger has accepted."""
    generator, client = random.Random(name), LedgerClient(log)
    sequence = 0
    while not stopping.wait(0.002):
        sequence += 1
        source, target, amount = generator.randrange(10), generator.randrange(10), generator.randrange(1, 400)
        answer = client.send_request(f"transfer {name} {sequence} {source} {target} {amount}")
        assert answer in ("ok", "rejected")
        if answer == "ok":
            transfers.append((source, target, amount))
    client.close()


def kill_target(deployment, instances, log, kill_index):
    """Alternates between the active instance, the primary, any instance and any node."""
    generator = random.Random(kill_index)
    if kill_index % 2 == 0:
        active = log.get_active_instance("ledger", TIMEOUT_SECONDS) if kill_index % 4 == 0 else None
        instances.kill_instance(active.instance if active else generator.choice("ab"))
    else:
        primary = list_logs(deployment)["ledger"]["primary"] if kill_index % 4 == 1 else None
        node = primary or generator.choice(NODES)
        deployment.kill_node(node)
        deployment.start_node(node)
        wait_for_logs(deployment, lambda entry: entry["writable"] and entry["can_fail_over"])


@pytest.mark.parametrize("kill_count", [6, pytest.param(50, marks=pytest.mark.extended)])
@pytest.mark.parametrize("language", LANGUAGES)
def test_ledger_keeps_every_balance_through_kills(deployment, language, kill_count):
    instances = Instances(deployment, {
        "go": lambda: build_go_program("./examples/ledger", deployment.directory / "ledger", "-race"),
        "java": lambda: get_java_command("Ledger", *JAVA_TEST_OPTIONS),
        "python": lambda: get_python_command("bindings/python/examples/ledger.py")}[language]())
    deployment.start_cluster()
    create_logs(deployment, "ledger")
    transfers, stopping = [], threading.Event()
    options = rwal.ClientOptions(config_path=deployment.config_path, log_name="ledger")
    with rwal.Client.connect(options, TIMEOUT_SECONDS) as log, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        instances.restart_exited()
        loads = [executor.submit(run_transfers, log, f"c{index}", transfers, stopping)
                 for index in range(CLIENT_COUNT)]
        try:
            for kill_index in range(kill_count + 1):
                expected_count = len(transfers) + 100
                instances.wait_until(lambda: len(transfers) >= expected_count)
                if kill_index < kill_count:
                    kill_target(deployment, instances, log, kill_index)
            # The last restart must load a checkpoint.
            instances.wait_until(lambda: len(list(deployment.directory.glob("?.checkpoint"))) == 2)
        finally:
            stopping.set()
        instances.wait_until(lambda: all(load.done() for load in loads))
        expected_balances = [1000] * 10
        for source, target, amount in transfers:
            expected_balances[source] -= amount
            expected_balances[target] += amount
        assert [load.result() for load in loads] == [None] * CLIENT_COUNT and min(expected_balances) >= 0
        for killed_instances in "", "ab":
            for name in killed_instances:
                instances.kill_instance(name)
            balances = executor.submit(LedgerClient(log).send_request, "balances")
            instances.wait_until(balances.done)
            assert list(map(int, balances.result().split())) == expected_balances
    print(f"transfer_count={len(transfers)}")
