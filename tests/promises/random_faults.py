"""Faults. Each `inject_` method is a generator that yields once: between the fault and its removal."""

import itertools
import json
import os
import random
import shutil
import signal
import struct
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from isolated_cluster import (ADDRESSES, ETCD_NAMES, LOG_BUDGET, CheckFailure, has_problem, is_redundant,
                              is_writable, run_command)

OVERLAPPING_FAULTS = (
    "kill", "terminate", "pause", "power_loss", "failed_flush", "disk_stall", "slow_disk", "full_disk",
    "switchover", "partition", "one_way_partition", "partial_partition", "client_partition", "etcd_partition",
    "packet_loss", "etcd_kill", "etcd_pause", "archive_outage", "certificate_reload")
# These start only while all three copies are intact, because the promises assume one lost disk at a time.
DATA_LOSS_FAULTS = ("empty_disk", "old_disk", "corruption", "deleted_segment")
# These start likewise, and run alone.
EXCLUSIVE_FAULTS = ("total_power_loss", "two_pauses", "two_disk_stalls", "repeated_failover")
# These wait for a state of the cluster, so they have their own rounds after the random ones.
SCHEDULED_FAULTS = ("faulty_client", "small_disk", "full_log")
# The layout of `Event` in history.h: zeros, which select kOutage, and then start_ns and end_ns.
OUTAGE_EVENT = struct.Struct("=32xqq")
# See docs/wire-format.md.
PREAMBLE = b"RWAL" + struct.pack("<I", 1)
SUBSCRIBE_INDEX = 10
FULL_DISK_PROBLEM = "the file system is full"
# About 15 MB, which exceeds the socket buffers of a client that stops reading.
PROGRESS_COMMIT_COUNT = 20_000
# About three times LOG_BUDGET.
MAX_RETAINED_COMMIT_COUNT = 1_000_000
RULE_PRIORITIES = itertools.cycle(range(1, 1000))


class FaultInjector:
    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.counts = Counter()
        self.status = cluster.wait_until(is_redundant)
        # The node with injected damage, until the log is recycled beyond `damaged_lsn`.
        self.damaged_node = self.damaged_lsn = None
        self.slow_nodes = []

    def run_round(self):
        """Injects one to four overlapping faults, removes them in random order, and waits for a primary."""
        kinds = self.random.sample(OVERLAPPING_FAULTS, self.random.randint(1, 4))
        if self.random.random() < 0.25 and self.damaged_node is None:
            self.status = self.cluster.wait_until(is_redundant)
            first_kind = self.random.choice(DATA_LOSS_FAULTS + EXCLUSIVE_FAULTS)
            kinds = [first_kind] if first_kind in EXCLUSIVE_FAULTS else [first_kind, *kinds[1:]]
        self.run_faults(kinds)

    def run_scheduled_round(self, first_kind):
        self.status = self.cluster.wait_until(is_redundant)
        # full_log includes an archive outage, and two of them cannot overlap.
        other_kinds = [kind for kind in OVERLAPPING_FAULTS if kind != "archive_outage"]
        self.run_faults([first_kind, *self.random.sample(other_kinds, 3)])
        self.cluster.wait_until(lambda status: not has_problem(status, FULL_DISK_PROBLEM))
        self.wait_for_commits()

    def wait_for_commits(self):
        """Waits until each node has PROGRESS_COMMIT_COUNT commits above the current commit lsn."""
        def has_each_node_advanced(status):
            return all((node.get("commit_lsn") or 0) >= expected_lsn for node in status["nodes"])

        expected_lsn = self.cluster.wait_until(is_writable)["commit_lsn"] + PROGRESS_COMMIT_COUNT
        self.status = self.cluster.wait_until(has_each_node_advanced)

    def run_faults(self, kinds):
        active_faults = []
        member_weights = {**dict.fromkeys(self.status["standbys"], 2), self.status["primary"]: 3}
        weights = [member_weights.get(node.name, 1) for node in self.cluster.nodes]
        for kind in kinds:
            node = self.random.choices(self.cluster.nodes, weights)[0]
            print(f"{time.time():.3f} {kind} node={node.name} primary={self.status['primary']}", flush=True)
            fault = getattr(self, f"inject_{kind}")(node)
            # A fault yields False if an earlier one prevented it.
            self.counts[kind] += next(fault) is not False
            active_faults.append(fault)
            time.sleep(self.random.uniform(0, 0.2))
        time.sleep(self.random.uniform(0, 0.5))
        for fault in self.random.sample(active_faults, len(active_faults)):
            next(fault, None)
        while self.slow_nodes:
            self.restore_disk_model(self.slow_nodes.pop())
        print(f"{time.time():.3f} removed", flush=True)
        self.status = self.cluster.wait_until(is_writable)
        self.check_damage_reports()

    def check_damage_reports(self):
        """Another node usually repairs what a faulty recovery discards, so the history would not show it."""
        for node in self.cluster.nodes:
            if "is damaged" in node.read_new_output() and node is not self.damaged_node:
                raise CheckFailure(f"{node.name} reports damage that was not injected; see {node.log_path}")
        self.damaged_lsn = self.damaged_lsn or self.status["commit_lsn"]
        if all((node.get("first_lsn") or 0) > self.damaged_lsn for node in self.status["nodes"]):
            self.damaged_node = None

    def try_command(self, *arguments):
        result = self.cluster.run_rwal(*arguments, "--timeout", self.cluster.admin_timeout, check=False)
        return result.returncode == 0

    def change_disk_model(self, node, *options):
        return self.try_command("inject", "--node", node.name, *options)

    def restore_disk_model(self, node):
        def is_disk_model_restored(_status):
            return self.change_disk_model(node, f"--flush-delay={self.cluster.flush_delay}", "--bandwidth=0",
                                          "--stall=0s")

        self.cluster.wait_until(is_disk_model_restored)

    def list_other_nodes(self, node):
        return [other for other in self.cluster.nodes if other is not node]

    @contextmanager
    def record_outage(self):
        start_ns = time.time_ns()
        yield
        with self.cluster.history_path.open("ab") as history:
            history.write(OUTAGE_EVENT.pack(start_ns, time.time_ns()))

    def inject_kill(self, node):
        yield from kill_hosts([node])

    def inject_terminate(self, node):
        yield send_signal(node, signal.SIGTERM)

    def inject_pause(self, node):
        yield from pause_hosts([node])

    def inject_certificate_reload(self, node):
        # A node that answers has installed its signal handlers.
        yield self.change_disk_model(node, "--bandwidth=0") and send_signal(node, signal.SIGHUP)

    def inject_switchover(self, node):
        target = self.random.choice(self.list_other_nodes(node))
        yield self.try_command("switchover", "--to", target.name)

    def inject_repeated_failover(self, _node):
        for _ in range(3):
            primary = next(node for node in self.cluster.nodes if node.name == self.status["primary"])
            primary.kill_process()
            self.status = self.cluster.wait_until(lambda status: status["primary"] is not None)
        yield

    def inject_power_loss(self, node):
        yield self.change_disk_model(node, "--power-loss")

    def inject_failed_flush(self, node):
        node.may_fail = True
        yield self.change_disk_model(node, "--fail-flush")

    def inject_disk_stall(self, node):
        yield self.change_disk_model(node, f"--stall={self.random.randint(50, 800)}ms")

    def inject_slow_disk(self, node):
        yield self.change_disk_model(node, self.random.choice(("--flush-delay=20ms", "--bandwidth=10MB")))
        self.slow_nodes.append(node)

    def inject_full_disk(self, node):
        filler_path = node.fill_disk("full_disk", free_bytes=0)
        yield shutil.disk_usage(node.disk).free == 0
        filler_path.unlink()

    def inject_small_disk(self, node):
        """Unlike full_disk, this leaves a part of `log_budget` without prewritten segments."""
        node.kill_process()
        shutil.rmtree(node.data_directory)
        filler_path = node.fill_disk("small_disk", free_bytes=self.random.randint(40, 240) << 20)
        problem = f"{node.name}: {FULL_DISK_PROBLEM}"
        self.status = self.cluster.wait_until(lambda status: has_problem(status, problem))
        yield
        filler_path.unlink()

    def inject_full_log(self, node):
        def is_full_or_growing(status):
            return has_problem(status, "log_full") or status["commit_lsn"] > self.status["commit_lsn"]

        max_lsn = self.status["commit_lsn"] + MAX_RETAINED_COMMIT_COUNT
        with contextmanager(self.inject_archive_outage)(node):
            while not has_problem(self.status, "log_full"):
                if self.status["commit_lsn"] > max_lsn:
                    raise CheckFailure(f"commit_lsn exceeds {max_lsn=} during an archive outage")
                self.status = self.cluster.wait_until(is_full_or_growing)
            yield

    def inject_faulty_client(self, node):
        """Sends an invalid frame, an incomplete frame and a Subscribe frame, and soon stops reading."""
        subscription = struct.pack("<BQQQ", SUBSCRIBE_INDEX, int(self.status["log_id"], 16),
                                   self.status["first_lsn"], 1 << 40)
        with ExitStack() as connections:
            for size, body in (100, b"\xff" * 100), (1 << 20, bytes(100)), (len(subscription), subscription):
                connection = connections.enter_context(self.cluster.open_connection(node))
                connection.sendall(PREAMBLE + struct.pack("<I", size) + body)
            # A node that rejects the subscription sends only a short error.
            if len(connection.makefile("rb").read(10_000)) < 10_000:
                raise CheckFailure(f"{node.name} closed the connection after a Subscribe frame")
            self.wait_for_commits()
            yield

    def inject_empty_disk(self, node):
        node.kill_process()
        shutil.rmtree(node.data_directory)
        node.start_if_stopped()
        yield

    def inject_old_disk(self, node):
        """Restores the copy that the previous call made for this node."""
        node.kill_process()
        old_copy = self.cluster.directory / f"{node.name}.old"
        has_old_copy = old_copy.exists()
        if has_old_copy:
            shutil.rmtree(node.data_directory)
            shutil.move(old_copy, node.data_directory)
        else:
            shutil.copytree(node.data_directory, old_copy)
        node.start_if_stopped()
        yield has_old_copy

    def inject_corruption(self, node):
        with self.select_segment(node).open("r+b") as segment:
            segment.seek(self.random.randrange(segment.seek(0, os.SEEK_END) - 64))
            segment.write(self.random.randbytes(64))
        yield

    def inject_deleted_segment(self, node):
        segment = self.select_segment(node)
        node.kill_process()
        segment.unlink()
        node.start_if_stopped()
        yield

    def select_segment(self, node):
        self.damaged_node, self.damaged_lsn = node, None
        return self.random.choice(sorted(node.data_directory.glob("segment*[0-9]")))

    def inject_total_power_loss(self, node):
        """Cuts the power of all nodes while one disk lags, and records each member's disk by itself."""
        self.change_disk_model(node, f"--flush-delay={self.random.randint(1, 200)}ms")
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.change_disk_model, self.cluster.nodes, itertools.repeat("--power-loss")))
        time.sleep(0.1)
        for target in self.cluster.nodes:
            target.kill_process()
        record = json.loads(self.cluster.run_etcdctl("get", "/rwal/logs/default", "--print-value-only"))
        active = record["active"]
        member_names = [member["node"] for member in (active["primary"], *active["standbys"])]
        for member in (target for target in self.cluster.nodes if target.name in member_names):
            copy = shutil.copytree(member.data_directory, "/run/disk-copy")
            run_command(self.cluster.promises_tool, "scan", "--history", self.cluster.history_path,
                        "--directory", copy, "--log-id", int(record["log_id"], 16),
                        "--log-budget", LOG_BUDGET)
            shutil.rmtree(copy)
        yield

    def inject_two_pauses(self, node):
        others = self.list_other_nodes(node)
        with contextmanager(pause_hosts)(others):
            for other in others:
                os.waitid(os.P_PID, other.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            with self.record_outage():
                yield

    def inject_two_disk_stalls(self, node):
        for other in self.list_other_nodes(node):
            self.cluster.wait_until(lambda _status: self.change_disk_model(other, "--stall=1h"))
            self.slow_nodes.append(other)
        with self.record_outage():
            yield

    def inject_partition(self, node):
        yield from drop_packets([f"from {ADDRESSES[node.name]}", f"to {ADDRESSES[node.name]}"])

    def inject_one_way_partition(self, node):
        yield from drop_packets([f"{self.random.choice(('from', 'to'))} {ADDRESSES[node.name]}"])

    def inject_partial_partition(self, node):
        selectors = select_links(node, [self.random.choice(self.list_other_nodes(node)).name])
        yield from drop_packets(self.random.sample(selectors, self.random.randint(1, 2)))

    def inject_client_partition(self, node):
        yield from drop_packets(self.random.sample(select_links(node, ["client"]), self.random.randint(1, 2)))

    def inject_etcd_partition(self, node):
        yield from drop_packets(select_links(node, self.random.sample(ETCD_NAMES, self.random.randint(1, 3))))

    def inject_packet_loss(self, node):
        """Limits the link to less than the load, with a short queue that overflows."""
        run_command(*f"tc qdisc add dev {node.name} root tbf rate 50mbit burst 70k limit 70k".split())
        yield
        run_command("tc", "qdisc", "delete", "dev", node.name, "root")

    def inject_etcd_kill(self, _node):
        yield from kill_hosts(self.select_etcd_members())

    def inject_etcd_pause(self, _node):
        yield from pause_hosts(self.select_etcd_members())

    def select_etcd_members(self):
        return self.random.sample(self.cluster.etcd_members, self.random.choice((1, 1, 2, 3)))

    def inject_archive_outage(self, _node):
        unmounted = self.cluster.archive_directory.rename(self.cluster.directory / "archive.unmounted")
        yield
        unmounted.rename(self.cluster.archive_directory)


def send_signal(host, signal_number):
    """Returns False if the process has ended."""
    is_running = host.process.poll() is None
    host.process.send_signal(signal_number)
    return is_running


def kill_hosts(hosts):
    yield any([send_signal(host, signal.SIGKILL) for host in hosts])
    for host in hosts:
        host.start_if_stopped()


def pause_hosts(hosts):
    yield any([send_signal(host, signal.SIGSTOP) for host in hosts])
    for host in hosts:
        send_signal(host, signal.SIGCONT)


def select_links(node, peer_names):
    return [f"from {ADDRESSES[source]} to {ADDRESSES[destination]}"
            for peer in peer_names for source, destination in ((node.name, peer), (peer, node.name))]


def drop_packets(selectors):
    priorities = [next(RULE_PRIORITIES) for _ in selectors]
    for priority, selector in zip(priorities, selectors):
        run_command("ip", "rule", "add", "priority", priority, *selector.split(), "blackhole")
    yield
    for priority in priorities:
        run_command("ip", "rule", "delete", "priority", priority)
