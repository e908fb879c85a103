"""The archive of a cluster with many logs. It is on tmpfs."""

import json
import math
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from cases.many_logs import measure_logs
from etcd_control import run_etcdctl
from many_logs import wait_for_logs
from measurements import TOURNAMENT_SECONDS, Case, MeasurementOptions, Metrics, create_deployment

ARCHIVED_GIB_PER_SECOND = 0.45
NODE_GIB = 24
PREFAULT_GIB_PER_PROCESS = 4


@contextmanager
def prefault_memory(options: MeasurementOptions, size_gib: float) -> Iterator[None]:
    """A virtual machine would otherwise stall on each new page of tmpfs, which counts as steal time."""
    command = [sys.executable, str(options.peer_directory / "prefault_memory.py"),
               str(PREFAULT_GIB_PER_PROCESS), "86400"]
    with ExitStack() as stack:
        processes = []
        for _ in range(math.floor(size_gib / PREFAULT_GIB_PER_PROCESS)):
            processes.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE)))
            stack.callback(processes[-1].terminate)
        assert all(process.stdout and process.stdout.readline() for process in processes)
        yield


def measure_archived_platform(options: MeasurementOptions) -> Metrics:
    size_gib = options.scale * (NODE_GIB + ARCHIVED_GIB_PER_SECOND * options.get_seconds(TOURNAMENT_SECONDS))
    with (prefault_memory(options, size_gib),
          tempfile.TemporaryDirectory(prefix="rwal-", dir="/dev/shm") as directory):
        return measure_logs(options, settings=[f"archive_url=file://{directory}"])


def measure_cluster_restore(options: MeasurementOptions) -> Metrics:
    """Times `rwal restore --all` after the loss of all nodes and of etcd's keys."""
    log_count = options.scale_value(1000)
    nodes = [f"n{number}" for number in range(1, 13)]
    with create_deployment(options.base_port) as deployment:
        archive = deployment.directory / "archive"
        archive.mkdir()
        deployment.start_cluster("--tls", f"--nodes={len(nodes)}", "--racks=3", f"--logs={log_count}",
                                 "--set=node_budget=1GB", f"--set=archive_url=file://{archive}")
        deployment.run_command("bench", f"--logs={log_count}", "--rate=20000", "--duration=2s",
                               "--timeout=30s")
        time.sleep(10)  # Twice the interval of uploads.
        old_logs = wait_for_logs(deployment, lambda log: log["writable"])
        deployment.kill_nodes(nodes)
        for node in nodes:
            shutil.rmtree(deployment.get_data_directory(node))
        run_etcdctl(deployment, "del", "--prefix", "/rwal/")

        process = deployment.start_command("restore", "--all", "--node=n1")
        assert process.stdout and any("waiting for the nodes" in line for line in process.stdout)
        start_time = time.monotonic()
        for node in nodes:
            deployment.start_node(node)
        output = process.communicate()[0]
        command_seconds = time.monotonic() - start_time
        assert f"restored_count={log_count} " in output, output[-2000:]
        logs = wait_for_logs(deployment, lambda log: log["writable"])
        writable_seconds = time.monotonic() - start_time
        lost_lsns = {name: log["commit_lsn"] for name, log in old_logs.items()
                     if logs[name]["commit_lsn"] != log["commit_lsn"]}
        assert not lost_lsns, json.dumps(lost_lsns)
        return {"command_s": command_seconds, "writable_s": writable_seconds}


CASES: dict[str, Case] = {
    "platform-archive": measure_archived_platform,
    "platform-restore": measure_cluster_restore,
}
