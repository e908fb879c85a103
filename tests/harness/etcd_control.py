"""Reads and changes the etcd of a `Deployment`, as an operator would."""

import json

from deployment import TIMEOUT_SECONDS, Deployment, JsonObject

RECORD_KEY = "/rwal/logs/default"


def run_etcdctl(deployment: Deployment, *arguments: str, check: bool = True) -> str:
    directory = deployment.config_path.parent / "certs/etcd"
    options = [f"--endpoints={','.join(deployment.list_etcd_endpoints())}",
               f"--command-timeout={TIMEOUT_SECONDS}s", f"--dial-timeout={TIMEOUT_SECONDS}s"]
    if directory.exists():
        options += [f"--cacert={directory}/ca.crt", f"--cert={directory}/client.crt",
                    f"--key={directory}/client.key"]
    expected_status = 0 if check else None
    return deployment.run_program("etcdctl", *options, *arguments, expected_status=expected_status).stdout


def enable_authentication(deployment: Deployment) -> None:
    """The user is `rwal`, and its password `secret`."""
    for command in ("user add root:unused", "user add rwal:secret", "role add rwal",
                    "role grant-permission rwal --prefix readwrite /rwal/logs/", "user grant-role rwal rwal",
                    "auth enable"):
        run_etcdctl(deployment, *command.split())


def read_record(deployment: Deployment) -> JsonObject:
    record: JsonObject = json.loads(run_etcdctl(deployment, "get", "--print-value-only", RECORD_KEY))
    return record


def write_record(deployment: Deployment, record: JsonObject) -> None:
    run_etcdctl(deployment, "put", RECORD_KEY, json.dumps(record))


def delete_record(deployment: Deployment) -> None:
    run_etcdctl(deployment, "del", RECORD_KEY)


def get_revision(deployment: Deployment) -> int:
    response = json.loads(run_etcdctl(deployment, "get", "--write-out=json", RECORD_KEY))
    return int(response["header"]["revision"])
