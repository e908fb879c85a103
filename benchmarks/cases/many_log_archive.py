"""The archive of a cluster with many logs. It is on tmpfs, so see peers/prefault_memory.py."""

import json
import shutil
import tempfile
import time

from cases.many_logs import measure_logs
from etcd_control import run_etcdctl
from many_logs import wait_for_logs
from measurements import Case, MeasurementOptions, Metrics, create_deployment


def measure_archived_platform(options: MeasurementOptions) -> Metrics:
    with tempfile.TemporaryDirectory(prefix="rwal-", dir="/dev/shm") as directory:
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
