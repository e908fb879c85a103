"""Records what the clients of many logs send and get while nodes fail, and checks the record.

RWAL_FAULT_SEEDS lists other seeds, and RWAL_FAULT_ROUNDS repeats the faults.
"""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time

import pytest

from deployment import TIMEOUT_SECONDS, format_commit_line, parse_json_lines, wait_until
from isolated_deployment import ADDRESSES, IsolatedDeployment
from many_logs import append_to_log, create_logs, list_logs, wait_for_logs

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

    def wait_for_confirmation(self):
        path = self.get_output_path("append")
        confirmed_count = path.read_text().count("confirmed")
        wait_until(lambda: path.read_text().count("confirmed") > confirmed_count)

    def stop_writer(self):
        self.is_stopping = True
        self.writer.wait(TIMEOUT_SECONDS)

    def read_commits(self, *options):
        output = self.deployment.run_command("read", f"--log={self.name}", "--timeout=60s", *options)
        return parse_json_lines(output)

    def check_outcomes(self, commits):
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

    def check_record(self, replicas):
        commits = self.read_commits()
        self.check_outcomes(commits)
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


def partition_nodes(deployment, nodes):
    """Separates one to three nodes from the others, so that either side may lack a quorum."""
    count = 1 + NODES.index(nodes[-1]) % 3
    links = [(first, second) for first in nodes[:count] for second in nodes[count:]]
    with deployment.drop_packets(links + [link[::-1] for link in links]):
        time.sleep(1.5)


def drop_outgoing_packets(deployment, nodes):
    with deployment.drop_packets((nodes[0], host) for host in (*nodes[1:], "etcd1")):
        time.sleep(1.5)


def kill_node_without_etcd(deployment, nodes):
    with deployment.drop_packets((node, "etcd1") for node in nodes[1:4]):
        deployment.kill_node(nodes[0])
        deployment.start_node(nodes[0])
        time.sleep(1)


def fill_file_system(deployment, nodes):
    """The node restarts while its file system is full."""
    data_directory = deployment.get_data_directory(nodes[0])
    deployment.signal_nodes(signal.SIGSTOP, nodes[0])
    deployment.resize_file_system(nodes[0], shutil.disk_usage(data_directory).used + 2**20)
    with contextlib.suppress(OSError), (data_directory.parent / "filler").open("wb") as filler:
        filler.write(bytes(2**21))
    deployment.signal_nodes(signal.SIGCONT, nodes[0])
    time.sleep(2)
    deployment.kill_node(nodes[0])
    process = deployment.start_node(nodes[0])
    time.sleep(1)
    deployment.resize_file_system(nodes[0], 2**31)
    assert process.poll() is None


def run_log_command(deployment, *arguments):
    deployment.run_command("log", *arguments, "--timeout=60s")


def replace_log(deployment, nodes):
    """Creates, stops, starts, recovers and deletes one more log, with a restart of a node after each step."""
    def restart_next_node():
        nodes.append(nodes.pop(0))
        deployment.kill_node(nodes[0])
        deployment.start_node(nodes[0])

    create_logs(deployment, "replaced")
    log = RecordedLog(deployment, "replaced", "".join(nodes))
    restart_next_node()
    log.wait_for_confirmation()
    run_log_command(deployment, "stop", log.name)
    restart_next_node()
    run_log_command(deployment, "start", log.name)
    log.wait_for_confirmation()
    wait_until_redundant(deployment)
    run_log_command(deployment, "stop", log.name)
    log.stop_writer()
    log.reader.kill()
    listing = list_logs(deployment)[log.name]
    plan = deployment.run_command("recover", "--log=replaced", f"--node={listing['replicas'][0]}",
                                  expected_status=2)
    ends = re.findall(r"node=(\w+) has last_epoch=(\d+) last_batch_index=(\d+)", plan)
    source = max(ends, key=lambda end: (int(end[1]), int(end[2])))[0]
    recover = "recover", "--log=replaced", f"--node={source}", "--keep-unverified"
    plan = deployment.run_command(*recover, expected_status=2)
    deployment.run_command(*recover, re.findall(r"--accept-loss-after=\d+", plan)[-1])
    restart_next_node()
    append_to_log(deployment, log.name, "recovered")
    *commits, last_commit = log.read_commits()
    assert last_commit["records"] == ["recovered"]
    log.check_outcomes(commits)
    read_commits = parse_json_lines(log.get_output_path("read").read_text().rpartition("\n")[0])
    assert [commit["records"] for commit in read_commits] == [
        commit["records"] for commit in commits[:len(read_commits)]]
    log_id = wait_until_redundant(deployment)[log.name]["log_id"]
    run_log_command(deployment, "stop", log.name)
    run_log_command(deployment, "delete", log.name, f"--log-id={log_id}", "--discard-commits")
    restart_next_node()


class SixNodeDeployment(IsolatedDeployment):
    nodes = NODES
    addresses = ADDRESSES | {"n6": "10.0.20.5"}
    disk_size_mib = 2048
    waits_for_prewriting = False
    extra_settings = ['node_budget = "1GB"', 'disk_model.flush_delay = "1ms"']

    def get_rack(self, node):
        return "abc"[NODES.index(node) % 3]


NODE_FAULTS = [kill_nodes, restart_node, cut_power, pause_node, stall_disk, fail_flush, wipe_node,
               drain_node_through_kill]
HOST_FAULTS = [partition_nodes, drop_outgoing_packets, kill_node_without_etcd, fill_file_system, replace_log]


def inject_faults(deployment, generator, faults):
    for _ in range(ROUND_COUNT):
        for inject_fault in generator.sample(faults, len(faults)):
            wait_until_redundant(deployment)
            nodes = generator.sample(NODES, len(NODES))
            print(f"{inject_fault.__name__}: {nodes}")
            inject_fault(deployment, nodes)
    wait_until_redundant(deployment)


def record_and_check_logs(deployment, seed, faults):
    generator = random.Random(seed)
    names = [f"recorded-{number}" for number in range(6)]
    create_logs(deployment, *names)
    bench = deployment.start_command("bench", "--json", "--logs=16", "--rate=2000", "--duration=1h",
                                     "--timeout=60s")
    logs = [RecordedLog(deployment, name, generator.random()) for name in names]
    wait_for_logs(deployment, lambda log: log["commit_lsn"] > 0)
    inject_faults(deployment, generator, faults)

    for log in logs:
        log.is_stopping = True
    for log in logs:
        log.stop_writer()
    bench.send_signal(signal.SIGINT)
    report = json.loads(bench.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert bench.returncode == 0 and report["confirmed_count"] > 0
    # Balancing moves replicas until each node has its share again.
    wait_until(lambda: not json.loads(deployment.run_command("cluster", "status", "--json"))["moves"])
    listing = list_logs(deployment)
    for log in logs:
        log.check_record(listing[log.name]["replicas"])
    print(f"bench_count={report['confirmed_count']} recorded_count="
          f"{sum(listing[name]['commit_lsn'] for name in names)}")


@pytest.mark.parametrize("seed", SEEDS)
def test_outcomes_readers_and_replicas_agree_after_node_faults(deployment, seed):
    deployment.start_cluster("--nodes=6", "--racks=3", "--logs=16", "--set=node_budget=1GB",
                             "--set=disk_model.flush_delay=1ms")
    record_and_check_logs(deployment, seed, NODE_FAULTS)


@pytest.mark.parametrize("deployment_class", [SixNodeDeployment])
@pytest.mark.parametrize("seed", SEEDS)
def test_outcomes_readers_and_replicas_agree_after_host_faults_and_recovery(deployment, seed):
    deployment.start_cluster()
    create_logs(deployment, *(f"log-{number}" for number in range(1, 17)))
    record_and_check_logs(deployment, seed, HOST_FAULTS + NODE_FAULTS * (ROUND_COUNT > 1))


def test_check_detects_commits_that_both_members_lost(deployment):
    deployment.start_cluster("--logs=1")
    log = RecordedLog(deployment, "log-1", seed=1)
    log.wait_for_confirmation()
    replicas = wait_until_redundant(deployment)[log.name]
    (spare,) = set(replicas["replicas"]) - {replicas["primary"], *replicas["standbys"]}
    run_log_command(deployment, "stop", log.name, f"--node={spare}")
    wait_until(lambda: "stopped the replica" in deployment.config_path.with_name(f"{spare}.log").read_text())
    sent_count = len(log.padding_sizes)
    wait_until(lambda: log.get_output_path("append").read_text().count("confirmed") > sent_count)
    log.stop_writer()
    log.check_outcomes(log.read_commits())
    run_log_command(deployment, "stop", log.name)
    recover = "recover", "--log=log-1", f"--node={spare}", "--keep-unverified"
    plan = deployment.run_command(*recover, expected_status=2)
    deployment.run_command(*recover, re.findall(r"--accept-loss-after=\d+", plan)[-1])
    with pytest.raises(AssertionError, match="outcome=.*confirmed"):
        log.check_outcomes(log.read_commits())
