"""Commands for a cluster with several logs."""

import json
from collections.abc import Callable

from deployment import Deployment, JsonObject, format_commit_line, parse_json_lines, wait_until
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
        raise AssertionError([log for log in logs.values() if not predicate(log)][:5]) from error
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
