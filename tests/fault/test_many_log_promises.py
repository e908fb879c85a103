"""Records what the clients of many logs send and get while nodes fail, and checks the record.

RWAL_FAULT_SEEDS lists other seeds, and RWAL_FAULT_ROUNDS repeats the faults.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time

import pytest

from deployment import TIMEOUT_SECONDS, format_commit_line, parse_json_lines, wait_until
from many_logs import create_logs, list_logs, wait_for_logs

NODES = [f"n{number}" for number in range(1, 7)]
SEEDS = [int(seed) for seed in os.environ.get("RWAL_FAULT_SEEDS", "1").split()]
ROUND_COUNT = int(os.environ.get("RWAL_FAULT_ROUNDS", "1"))
# Small commits take the journal, and large ones their log's extents.
PADDING_SIZES = [10] * 30 + [3000] * 9 + [40_000]


class RecordedLog:
    """One writer and one reader of a log. Each commit is its index and a padding of a random size."""

    def __init__(self, deployment, name, seed):
        self.deployment, self.name = deployment, name
        self.padding_sizes = []
        self.is_stopping = False
        self.writer = self.start_client("append", "--timeout=2s", stdin=subprocess.PIPE)
        self.reader = self.start_client("read", "--follow", "--from=1")
        self.thread = threading.Thread(target=self.send_commits, args=(random.Random(seed),), daemon=True)
        self.thread.start()

    def get_output_path(self, command):
        return self.deployment.directory / f"{self.name}.{command}"

    def start_client(self, command, *options, stdin=None):
        with self.get_output_path(command).open("w") as output:
            return self.deployment.start_process(
                self.deployment.executable, command, *options, f"--log={self.name}",
                f"--config={self.deployment.config_path}", stdin=stdin, stdout=output, text=True, bufsize=1)

    def format_record(self, index):
        return f"{self.name} {index} " + chr(ord("a") + index % 26) * self.padding_sizes[index]

    def send_commits(self, generator):
        while not self.is_stopping:
            self.padding_sizes.append(generator.choice(PADDING_SIZES))
            self.writer.stdin.write(format_commit_line(self.format_record(len(self.padding_sizes) - 1)))
            # An occasional long pause lets the log become idle.
            time.sleep(2 if generator.random() < 0.003 else generator.expovariate(100))
        self.writer.stdin.close()

    def read_commits(self, *options):
        output = self.deployment.run_command("read", f"--log={self.name}", "--timeout=60s", *options)
        return parse_json_lines(output)

    def check_record(self, replicas):
        commits = self.read_commits()
        assert [commit["lsn"] for commit in commits] == list(range(1, len(commits) + 1))
        indexes = [int(commit["records"][0].split()[1]) for commit in commits]
        assert indexes == sorted(set(indexes)), "each commit appears once, in the writer's order"
        assert [commit["records"] for commit in commits] == [[self.format_record(index)] for index in indexes]

        lsns = {index: position + 1 for position, index in enumerate(indexes)}
        outcomes = parse_json_lines(self.get_output_path("append").read_text())
        assert len(outcomes) == len(self.padding_sizes)
        for index, outcome in enumerate(outcomes):
            if outcome["outcome"] != "unknown":
                assert outcome.get("lsn") == lsns.get(index), f"log={self.name} {index=} {outcome=}"
        assert any(outcome["outcome"] == "confirmed" for outcome in outcomes)

        wait_until(lambda: self.get_output_path("read").read_text().count("\n") >= len(commits))
        assert parse_json_lines(self.get_output_path("read").read_text()) == commits
        for node in replicas:
            assert self.read_commits(f"--node={node}", f"--to={len(commits)}") == commits


def wait_until_redundant(deployment):
    return wait_for_logs(deployment, lambda log: log["writable"] and log["can_fail_over"])


def kill_nodes(deployment, nodes):
    deployment.kill_nodes(nodes[:2])
    time.sleep(0.5)
    for node in nodes[:2]:
        deployment.start_node(node)


def restart_node(deployment, nodes):
    deployment.kill_node(nodes[0], signal.SIGTERM)
    deployment.start_node(nodes[0])


def cut_power(deployment, nodes):
    for node in nodes:
        with deployment.expect_exit(node):
            deployment.inject_fault(node, "--power-loss")
    for node in nodes:
        deployment.start_node(node)


def pause_node(deployment, nodes):
    deployment.signal_nodes(signal.SIGSTOP, nodes[0])
    time.sleep(1)
    deployment.signal_nodes(signal.SIGCONT, nodes[0])


def stall_disk(deployment, nodes):
    deployment.inject_fault(nodes[0], "--stall=1s")
    time.sleep(1)


def fail_flush(deployment, nodes):
    with deployment.expect_exit(nodes[0]):
        deployment.inject_fault(nodes[0], "--fail-flush")
    deployment.start_node(nodes[0])


def wipe_node(deployment, nodes):
    deployment.kill_node(nodes[0])
    shutil.rmtree(deployment.get_data_directory(nodes[0]))
    deployment.start_node(nodes[0])


def drain_node_through_kill(deployment, nodes):
    deployment.run_command("node", "drain", f"--node={nodes[0]}", "--timeout=60s")
    deployment.kill_node(nodes[1])
    deployment.start_node(nodes[1])
    wait_for_logs(deployment, lambda log: nodes[0] not in log["replicas"])
    deployment.run_command("node", "resume", f"--node={nodes[0]}", "--timeout=60s")


FAULTS = [kill_nodes, restart_node, cut_power, pause_node, stall_disk, fail_flush, wipe_node,
          drain_node_through_kill]


@pytest.mark.parametrize("seed", SEEDS)
def test_outcomes_readers_and_replicas_agree_after_node_faults(deployment, seed):
    generator = random.Random(seed)
    deployment.start_cluster("--nodes=6", "--racks=3", "--logs=16", "--set=node_budget=1GB",
                             "--set=disk_model.flush_delay=1ms")
    names = [f"recorded-{number}" for number in range(6)]
    create_logs(deployment, *names)
    bench = deployment.start_command("bench", "--json", "--logs=16", "--rate=2000", "--duration=1h",
                                     "--timeout=60s")
    logs = [RecordedLog(deployment, name, generator.random()) for name in names]
    wait_for_logs(deployment, lambda log: log["commit_lsn"] > 0)

    for _ in range(ROUND_COUNT):
        for inject_fault in generator.sample(FAULTS, len(FAULTS)):
            wait_until_redundant(deployment)
            nodes = generator.sample(NODES, len(NODES))
            print(f"{inject_fault.__name__}: {nodes}")
            inject_fault(deployment, nodes)
    wait_until_redundant(deployment)

    for log in logs:
        log.is_stopping = True
    for log in logs:
        log.writer.wait(TIMEOUT_SECONDS)
    bench.send_signal(signal.SIGINT)
    report = json.loads(bench.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert bench.returncode == 0 and report["confirmed_count"] > 0
    # Balancing moves replicas until each node has its share again.
    wait_until(lambda: not json.loads(deployment.run_command("cluster", "status", "--json"))["moves"])
    listing = list_logs(deployment)
    for log in logs:
        log.check_record(listing[log.name]["replicas"])
