"""Overlapping random faults. Each `inject_` method yields once: between the fault and its removal.

It yields False if an earlier fault prevented this one.
"""

import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, nullcontext
from pathlib import Path

import node_faults
from deployment import JsonObject, has_problem
from etcd_control import read_record
from isolated_deployment import ETCD_MEMBERS
from raw_client import encode_frame, encode_subscription, open_connection
from recorder import Recorder
from supervised_deployment import SupervisedDeployment, is_redundant, is_writable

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
FULL_DISK_PROBLEM = "the file system is full"
# About 15 MB, which exceeds the socket buffers of a client that stops reading.
PROGRESS_COMMIT_COUNT = 20_000
# About three times log_budget.
MAX_RETAINED_COMMIT_COUNT = 1_000_000

Fault = Iterator[bool]


def hold_faults(*faults: AbstractContextManager[object], is_effective: bool = True) -> Fault:
    with ExitStack() as exit_stack:
        for fault in faults:
            exit_stack.enter_context(fault)
        yield is_effective


def list_links(node: str, peers: Sequence[str]) -> list[tuple[str, str]]:
    return [link for peer in peers for link in ((node, peer), (peer, node))]


class FaultInjector:
    def __init__(self, deployment: SupervisedDeployment, recorder: Recorder | None, seed: int) -> None:
        self.deployment = deployment
        self.recorder = recorder
        self.random = random.Random(seed)
        self.counts: Counter[str] = Counter()
        self.status = deployment.restart_until(is_redundant)
        # The node with injected damage, until the log is recycled beyond `damaged_lsn`.
        self.damaged_node: str | None = None
        self.damaged_lsn = 0
        self.slow_nodes: list[str] = []
        self.log_offsets = dict.fromkeys(self.deployment.nodes, 0)
        # These run at the end of the round: repairs first, and final actions when all nodes run normally.
        self.repairs: list[Callable[[], None]] = []
        self.final_actions: list[Callable[[], None]] = []

    def list_other_nodes(self, node: str) -> list[str]:
        return [other for other in self.deployment.nodes if other != node]

    def record_outage(self) -> AbstractContextManager[None]:
        return self.recorder.record_outage() if self.recorder else nullcontext()

    def run_round(self) -> None:
        """Injects one to four overlapping faults, removes them in random order, and waits for a primary."""
        kinds = self.random.sample(OVERLAPPING_FAULTS, self.random.randint(1, 4))
        if self.random.random() < 0.25 and self.damaged_node is None:
            self.status = self.deployment.restart_until(is_redundant)
            first_kind = self.random.choice(DATA_LOSS_FAULTS + EXCLUSIVE_FAULTS)
            kinds = [first_kind] if first_kind in EXCLUSIVE_FAULTS else [first_kind, *kinds[1:]]
        self.run_faults(kinds)

    def run_scheduled_round(self, first_kind: str) -> None:
        self.status = self.deployment.restart_until(is_redundant)
        # full_log includes an archive outage, and two of them cannot overlap.
        other_kinds = [kind for kind in OVERLAPPING_FAULTS if kind != "archive_outage"]
        self.run_faults([first_kind, *self.random.sample(other_kinds, 3)])
        self.deployment.restart_until(lambda status: not has_problem(status, FULL_DISK_PROBLEM))
        self.wait_for_commits()

    def wait_for_commits(self) -> None:
        """Waits until each node has PROGRESS_COMMIT_COUNT commits above the current commit lsn."""
        def has_each_node_advanced(status: JsonObject) -> bool:
            return all((node.get("commit_lsn") or 0) >= expected_lsn for node in status["nodes"])

        expected_lsn = self.deployment.restart_until(is_writable)["commit_lsn"] + PROGRESS_COMMIT_COUNT
        self.status = self.deployment.restart_until(has_each_node_advanced)

    def run_faults(self, kinds: Sequence[str]) -> None:
        active_faults: list[Fault] = []
        member_weights = {**dict.fromkeys(self.status["standbys"], 2), self.status["primary"]: 3}
        weights = [member_weights.get(node, 1) for node in self.deployment.nodes]
        for kind in kinds:
            node = self.random.choices(self.deployment.nodes, weights)[0]
            self.write_log_line(f"{kind} node={node} primary={self.status['primary']}")
            active_faults.append(getattr(self, f"inject_{kind}")(node))
            self.counts[kind] += next(active_faults[-1]) is not False
            time.sleep(self.random.uniform(0, 0.2))
        time.sleep(self.random.uniform(0, 0.5))
        for fault in self.random.sample(active_faults, len(active_faults)):
            next(fault, None)
        while self.repairs:
            self.repairs.pop(0)()
        self.deployment.stopped_nodes.clear()
        self.deployment.failing_nodes |= self.deployment.refusing_nodes
        self.deployment.refusing_nodes.clear()
        while self.slow_nodes:
            self.restore_disk_model(self.slow_nodes.pop())
        while self.final_actions:
            self.final_actions.pop(0)()
        self.write_log_line("removed")
        self.status = self.deployment.restart_until(is_writable)
        self.check_damage_reports()

    def write_log_line(self, text: str) -> None:
        with (self.deployment.directory / "faults.log").open("a") as log:
            print(f"{time.time():.3f} {text}", file=log)

    def check_damage_reports(self) -> None:
        """Another node usually repairs what a faulty recovery discards, so the history would not show it."""
        for node in self.deployment.nodes:
            output = self.deployment.config_path.with_name(f"{node}.log").read_text()[self.log_offsets[node]:]
            self.log_offsets[node] += len(output)
            assert "is damaged" not in output or node == self.damaged_node, (
                f"node={node} reports damage that was not injected")
        self.damaged_lsn = self.damaged_lsn or self.status["commit_lsn"]
        if all((node.get("first_lsn") or 0) > self.damaged_lsn for node in self.status["nodes"]):
            self.damaged_node = None

    def change_disk_model(self, node: str, *options: str) -> bool:
        return self.deployment.try_command("inject", "--node", node, *options) is not None

    def restore_disk_model(self, node: str) -> None:
        def is_disk_model_restored(_status: JsonObject) -> bool:
            return self.change_disk_model(node, f"--flush-delay={self.deployment.flush_delay}",
                                          "--bandwidth=0", "--stall=0s")

        self.deployment.restart_until(is_disk_model_restored)

    def send_signal(self, signal_number: int, *names: str) -> bool:
        """Returns False if all the processes have ended."""
        is_effective = any(map(self.deployment.is_running, names))
        self.deployment.signal_nodes(signal_number, *names)
        return is_effective

    def pause_processes(self, names: Sequence[str]) -> Fault:
        return hold_faults(*(node_faults.pause_process(self.deployment, name) for name in names),
                           is_effective=any(map(self.deployment.is_running, names)))

    def fill_disk(self, node: str, file_name: str, free_bytes: int) -> Path:
        """Returns the path of a new file that leaves `free_bytes` on the disk."""
        path = self.deployment.get_data_directory(node).with_name(file_name)
        path.touch()
        byte_count = shutil.disk_usage(path).free - free_bytes
        subprocess.run(["fallocate", f"--length={byte_count}", path], stderr=subprocess.DEVNULL)
        return path

    def select_segment(self, node: str) -> Path:
        self.damaged_node, self.damaged_lsn = node, 0
        return self.random.choice(sorted(self.deployment.get_data_directory(node).glob("segment*[0-9]")))

    def select_etcd_members(self) -> list[str]:
        return self.random.sample(ETCD_MEMBERS, self.random.choice((1, 1, 2, 3)))

    def drop_some_directions(self, node: str, peer: str) -> Fault:
        links = self.random.sample(list_links(node, [peer]), self.random.randint(1, 2))
        return hold_faults(self.deployment.drop_packets(links))

    def inject_kill(self, node: str) -> Fault:
        # Does not wait for the exit, so that the next fault can overlap it.
        yield self.send_signal(signal.SIGKILL, node)
        self.deployment.start_node(node)

    def inject_terminate(self, node: str) -> Fault:
        yield self.send_signal(signal.SIGTERM, node)

    def inject_pause(self, node: str) -> Fault:
        return self.pause_processes([node])

    def inject_certificate_reload(self, node: str) -> Fault:
        # A node that answers has installed its signal handlers.
        yield self.change_disk_model(node, "--bandwidth=0") and self.send_signal(signal.SIGHUP, node)

    def inject_switchover(self, node: str) -> Fault:
        target = self.random.choice(self.list_other_nodes(node))
        yield self.deployment.try_command("switchover", "--to", target) is not None

    def inject_repeated_failover(self, _node: str) -> Fault:
        for _ in range(3):
            self.deployment.kill_node(self.status["primary"])
            self.status = self.deployment.restart_until(lambda status: status["primary"] is not None)
        yield True

    def inject_power_loss(self, node: str) -> Fault:
        yield self.change_disk_model(node, "--power-loss")

    def inject_failed_flush(self, node: str) -> Fault:
        self.deployment.failing_nodes.add(node)
        yield self.change_disk_model(node, "--fail-flush")

    def inject_disk_stall(self, node: str) -> Fault:
        yield self.change_disk_model(node, f"--stall={self.random.randint(50, 800)}ms")

    def inject_slow_disk(self, node: str) -> Fault:
        yield self.change_disk_model(node, self.random.choice(("--flush-delay=20ms", "--bandwidth=10MB")))
        self.slow_nodes.append(node)

    def inject_full_disk(self, node: str) -> Fault:
        filler_path = self.fill_disk(node, "full_disk", free_bytes=0)
        yield shutil.disk_usage(filler_path).free == 0
        filler_path.unlink()

    def inject_small_disk(self, node: str) -> Fault:
        """Unlike full_disk, this leaves a part of `log_budget` without prewritten segments."""
        with node_faults.wipe_disk(self.deployment, node):
            filler_path = self.fill_disk(node, "small_disk", free_bytes=self.random.randint(40, 240) << 20)
        problem = f"{node}: {FULL_DISK_PROBLEM}"
        self.status = self.deployment.restart_until(lambda status: has_problem(status, problem))
        yield True
        filler_path.unlink()

    def inject_full_log(self, _node: str) -> Fault:
        def is_full_or_growing(status: JsonObject) -> bool:
            return has_problem(status, "log_full") or bool(status["commit_lsn"] > self.status["commit_lsn"])

        max_lsn = self.status["commit_lsn"] + MAX_RETAINED_COMMIT_COUNT
        with node_faults.unmount_archive(self.deployment):
            while not has_problem(self.status, "log_full"):
                assert self.status["commit_lsn"] <= max_lsn, f"the log exceeds {max_lsn=} without an archive"
                self.status = self.deployment.restart_until(is_full_or_growing)
            yield True

    def inject_faulty_client(self, node: str) -> Fault:
        """Sends an invalid frame, an incomplete frame and a Subscribe frame, and soon stops reading."""
        # Without an archive, first_lsn can be recycled before the subscription starts.
        from_lsn = self.status["first_lsn" if self.deployment.archive_url else "commit_lsn"]
        with ExitStack() as connections:
            for data in (encode_frame(b"\xff" * 100), encode_frame(bytes(1 << 20))[:104],
                         encode_subscription(from_lsn)):
                connection = connections.enter_context(open_connection(self.deployment, node, data))
            connection.settimeout(60)
            # A node that rejects the subscription sends only a short error.
            with connection.makefile("rb") as stream:
                assert len(stream.read(10_000)) == 10_000, f"node={node} ended the subscription"
            self.wait_for_commits()
            yield True

    def inject_empty_disk(self, node: str) -> Fault:
        with node_faults.wipe_disk(self.deployment, node):
            pass
        yield True

    def inject_old_disk(self, node: str) -> Fault:
        """Restores the copy that the previous call made for this node."""
        data_directory = self.deployment.get_data_directory(node)
        old_copy = self.deployment.directory / f"{node}.old"
        with node_faults.kill_process(self.deployment, node):
            if has_old_copy := old_copy.exists():
                shutil.rmtree(data_directory)
                shutil.move(old_copy, data_directory)
            else:
                shutil.copytree(data_directory, old_copy)
        yield has_old_copy

    def inject_corruption(self, node: str) -> Fault:
        with self.select_segment(node).open("r+b") as segment:
            segment.seek(self.random.randrange(segment.seek(0, os.SEEK_END) - 64))
            segment.write(self.random.randbytes(64))
        yield True

    def inject_deleted_segment(self, node: str) -> Fault:
        segment = self.select_segment(node)
        with node_faults.kill_process(self.deployment, node):
            segment.unlink()
        yield True

    def inject_total_power_loss(self, node: str) -> Fault:
        """Cuts the power of all nodes while one disk lags, and records each member's disk by itself."""
        self.change_disk_model(node, f"--flush-delay={self.random.randint(1, 200)}ms")
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.change_disk_model, self.deployment.nodes,
                              itertools.repeat("--power-loss")))
        time.sleep(0.1)
        for target in self.deployment.nodes:
            self.deployment.kill_node(target)
        if self.recorder:
            active = read_record(self.deployment)["active"]
            for member in active["primary"], *active["standbys"]:
                self.recorder.record_disk(member["node"])
        yield True

    def inject_two_pauses(self, node: str) -> Fault:
        with ExitStack() as pauses:
            for other in self.list_other_nodes(node):
                pauses.enter_context(node_faults.pause_process(self.deployment, other))
            for other in self.list_other_nodes(node):
                os.waitid(os.P_PID, self.deployment.get_pid(other), os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            with self.record_outage():
                yield True

    def inject_two_disk_stalls(self, node: str) -> Fault:
        for other in self.list_other_nodes(node):
            self.deployment.restart_until(lambda _status: self.change_disk_model(other, "--stall=1h"))
            self.slow_nodes.append(other)
        return hold_faults(self.record_outage())

    def inject_partition(self, node: str) -> Fault:
        return hold_faults(node_faults.isolate_node(self.deployment, node))

    def inject_one_way_partition(self, node: str) -> Fault:
        outgoing_links = node_faults.list_outgoing_links(node)
        # Further faults of `node` need the commands that run on the host `client`.
        links = self.random.choice((outgoing_links, [link for link in outgoing_links if link[1] != "client"],
                                    node_faults.list_incoming_links(node)))
        return hold_faults(self.deployment.drop_packets(links))

    def inject_partial_partition(self, node: str) -> Fault:
        return self.drop_some_directions(node, self.random.choice(self.list_other_nodes(node)))

    def inject_client_partition(self, node: str) -> Fault:
        return self.drop_some_directions(node, "engine")

    def inject_etcd_partition(self, node: str) -> Fault:
        links = list_links(node, self.random.sample(ETCD_MEMBERS, self.random.randint(1, 3)))
        return hold_faults(self.deployment.drop_packets(links))

    def inject_packet_loss(self, node: str) -> Fault:
        return hold_faults(node_faults.congest_link(self.deployment, node))

    def inject_etcd_kill(self, _node: str) -> Fault:
        members = self.select_etcd_members()
        yield self.send_signal(signal.SIGKILL, *members)
        for member in members:
            self.deployment.start_etcd_member(member)

    def inject_etcd_pause(self, _node: str) -> Fault:
        return self.pause_processes(self.select_etcd_members())

    def inject_archive_outage(self, _node: str) -> Fault:
        return hold_faults(node_faults.unmount_archive(self.deployment),
                           is_effective=bool(self.deployment.archive_url))
