"""Lasting conditions under which a failover may fail. Each context manager repairs its condition on exit."""

import json
import signal
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

from deployment import NODES, Deployment, get_node_status
from etcd_control import read_record, run_etcdctl, write_record
from node_faults import pause_process

# Nodes of `rwal dev` use two ports each.
UNUSED_PORT_OFFSET = 2 * len(NODES)


def stop_etcd(deployment: Deployment) -> AbstractContextManager[None]:
    return pause_process(deployment, "etcd1")


@contextmanager
def raise_quota_alarm(deployment: Deployment) -> Iterator[None]:
    member_id = json.loads(run_etcdctl(deployment, "member", "list", "--write-out=json"))["members"][0]["ID"]
    alarm = {"action": "ACTIVATE", "memberID": str(member_id), "alarm": "NOSPACE"}
    deployment.run_program("curl", "--silent", "--fail", "--noproxy", "*", "--data", json.dumps(alarm),
                           f"{deployment.list_etcd_endpoints()[0]}/v3/maintenance/alarm")
    yield
    run_etcdctl(deployment, "alarm", "disarm")


@contextmanager
def restore_old_record(deployment: Deployment) -> Iterator[None]:
    record = read_record(deployment)
    write_record(deployment, record | {"reserved_epoch": 0, "active": None})
    yield
    write_record(deployment, record)


@contextmanager
def enable_etcd_authentication(deployment: Deployment) -> Iterator[None]:
    run_etcdctl(deployment, "user", "add", "root:test")
    run_etcdctl(deployment, "auth", "enable")
    yield
    run_etcdctl(deployment, "--user=root:test", "auth", "disable")
    run_etcdctl(deployment, "user", "delete", "root")
    run_etcdctl(deployment, "role", "delete", "root")


@contextmanager
def run_duplicate_process(deployment: Deployment, node: str) -> Iterator[None]:
    settings = {"address": f"127.0.0.1:{deployment.base_port + UNUSED_PORT_OFFSET + 1}",
                "metrics_address": "", "data_directory": "duplicate"}
    process = deployment.start_service(
        "duplicate", deployment.executable, "serve", f"--config={deployment.config_path}", f"--node={node}",
        *(f"--set=nodes.{node}.{key}={value}" for key, value in settings.items()))
    yield
    process.kill()
    process.wait()


@contextmanager
def join_through_primary(deployment: Deployment, becomes_standby: bool) -> Iterator[None]:
    """Runs n4, which lists only the primary and which no other node lists."""
    node = deployment.wait_until_synchronized()["primary"]
    addresses = {node: get_node_status(deployment.get_status(), node)["address"],
                 "n4": f"127.0.0.1:{deployment.base_port + UNUSED_PORT_OFFSET}"}
    lines = ['log_budget = "256MiB"', "allow_insecure_network = true", "allow_benchmark = true",
             f"etcd.endpoints = {json.dumps(deployment.list_etcd_endpoints())}",
             *(f'nodes.{name} = {{ rack = "{name}", address = "{address}" }}'
               for name, address in addresses.items())]
    config_path = deployment.config_path.with_name("n4.toml")
    config_path.write_text("\n".join(lines))
    deployment.start_service("n4", deployment.executable, "serve", f"--config={config_path}", "--node=n4")
    deployment.wait_for_status(
        lambda status: any(entry["node"] == "n4" and entry["synchronized"] for entry in status["nodes"]))
    for target in ("n4", node) if becomes_standby else ():
        deployment.run_command("switchover", f"--to={target}", "--timeout=60s")
    yield
    deployment.signal_nodes(signal.SIGKILL, "n4")
