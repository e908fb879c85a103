"""Commands for a cluster with several logs."""

import json
from collections.abc import Callable
from pathlib import Path

from deployment import (ETCD_PORT_OFFSET, Deployment, JsonObject, format_commit_line, parse_json_lines,
                        wait_until)
from etcd_control import run_etcdctl


def create_logs(deployment: Deployment, *arguments: str, expected_status: int = 0) -> str:
    return deployment.run_command("log", "create", "--timeout=60s", *arguments,
                                  expected_status=expected_status)


def list_logs(deployment: Deployment, *options: str) -> dict[str, JsonObject]:
    """Returns the logs by name. Waits for silent nodes."""
    output = deployment.run_command("log", "list", "--json", "--timeout=30s", *options)
    return {log["log"]: log for log in json.loads(output)["logs"]}


def wait_for_logs(deployment: Deployment, predicate: Callable[[JsonObject], object]) -> dict[str, JsonObject]:
    """Waits until `predicate` accepts every log except the initial one, and returns those logs."""
    logs: dict[str, JsonObject] = {}

    def accepts_logs() -> bool:
        output = deployment.run_command("log", "list", "--json", expected_status=None)
        logs.clear()
        for listing in parse_json_lines(output):
            logs.update({log["log"]: log for log in listing["logs"] if log["log"] != "default"})
        return bool(logs) and all(map(predicate, logs.values()))

    try:
        wait_until(accepts_logs)
    except AssertionError as error:
        status = deployment.run_command("cluster", "status", expected_status=None)
        raise AssertionError([log for log in logs.values() if not predicate(log)][:5], status) from error
    return logs


def get_cluster_status(deployment: Deployment) -> JsonObject:
    return parse_json_lines(deployment.run_command("cluster", "status", "--json", "--timeout=30s"))[0]


def append_to_log(deployment: Deployment, log_name: str, *records: str) -> None:
    deployment.run_command("append", f"--log={log_name}", "--timeout=60s",
                           input_text="".join(map(format_commit_line, records)))


def list_catalog_keys(deployment: Deployment) -> list[str]:
    return run_etcdctl(deployment, "get", "--prefix", "--keys-only", "/rwal/logs/default/").split()


def add_node(deployment: Deployment, number: int, rack: str) -> None:
    """Starts the node `n{number}` of a cluster with TLS, on the ports that `rwal dev` would give it."""
    node, address = f"n{number}", f"127.0.0.1:{deployment.base_port + 2 * (number - 1)}"
    deployment.run_executable("certs", "issue", f"--directory={deployment.config_path.with_name('certs')}",
                              "--role=node", f"--name={node}", "--host=127.0.0.1")
    settings = {"rack": rack, "address": address, "data_directory": node, "tls.ca_file": "certs/ca.crt",
                "tls.certificate_file": f"certs/{node}.crt", "tls.key_file": f"certs/{node}.key"}
    deployment.start_node(node, *(f"--set=nodes.{node}.{key}={value}" for key, value in settings.items()))
    deployment.run_command("node", "add", f"--node={node}", f"--address={address}", f"--rack={rack}",
                           "--timeout=60s")


def replace_etcd_member(deployment: Deployment) -> None:
    """Gives etcd3 new ports with etcd's own steps. Returns when each node has dropped the old endpoint."""
    def count_reporting_nodes() -> int:
        return sum(len(problem["nodes"]) for problem in get_cluster_status(deployment)["problems"]
                   if problem["kind"] == "etcd_endpoint_failing")

    command = Path(f"/proc/{deployment.get_pid('etcd3')}/cmdline").read_text().rstrip("\0")
    old_port = deployment.base_port + ETCD_PORT_OFFSET + 4
    for port in old_port, old_port + 1:
        command = command.replace(f":{port}", f":{port + 2}")
    arguments = command.replace("/etcd3\0", "/etcd3-new\0").split("\0")
    members = json.loads(run_etcdctl(deployment, "member", "list", "--write-out=json"))["members"]
    member_id = next(member["ID"] for member in members if member["name"] == "etcd3")
    # etcd refuses a change of its members until they have been connected for 5 s.
    wait_until(lambda: run_etcdctl(deployment, "member", "remove", f"{member_id:x}", check=False)
               or "etcd3" not in run_etcdctl(deployment, "member", "list"))
    node_count = len(get_cluster_status(deployment)["nodes"])
    wait_until(lambda: count_reporting_nodes() == node_count, interval_seconds=1)
    peer_url = next(word for word in arguments if word.startswith("--listen-peer-urls=")).partition("=")[2]
    wait_until(lambda: run_etcdctl(deployment, "member", "add", "etcd3", f"--peer-urls={peer_url}",
                                   check=False))
    deployment.start_service("etcd3", *arguments, "--initial-cluster-state=existing")
    wait_until(lambda: count_reporting_nodes() == 0, interval_seconds=1)
