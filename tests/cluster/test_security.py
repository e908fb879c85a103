"""Mutual TLS, roles and the privacy of files, on a cluster from `rwal dev --tls`."""

import json
import shutil
import signal
import ssl
from contextlib import closing
from http.client import HTTPSConnection

import pytest

from certificates import (CERTIFICATES, assert_denied, expire_certificate, issue_certificate,
                          list_tls_options, remove_certificate, run_client)
from deployment import BASE_PORT, NODES, TIMEOUT_SECONDS, wait_until

ETCD_PORT = BASE_PORT + 40
# The commands that each role adds to those of the preceding roles.
COMMANDS_BY_ROLE = {
    "read": ["status", "read", "history", "consumer list", "writer list", "client list", "node list",
             "engine list"],
    "consume": ["checkpoint --consumer=engine --lsn=1"],
    "write": ["append", "append --writer=engine"],
    "admin": ["consumer assign --consumer=engine", "writer remove --writer=engine",
              "consumer remove --consumer=engine", "inject --node=n1 --flush-delay=0s", "switchover",
              f"node add --node=n4 --address=127.0.0.1:{BASE_PORT + 6}", "archive override --end"],
}


@pytest.fixture(autouse=True)
def start_cluster(deployment):
    deployment.start_cluster("--tls", "--set=failure_timeout=30s",
                             f"--set=archive_url=file://{deployment.directory}/archive")
    deployment.append_records(["confidential"])


def test_client_without_a_valid_certificate_can_do_nothing(deployment):
    expired_options = issue_certificate(deployment, "admin", "expired")
    expire_certificate(deployment, "expired")
    deployment.run_executable("certs", "init", "--directory=other")
    options_by_message = {
        "requires TLS and a client certificate": [],
        "certificate expired": expired_options,
        "unknown ca": issue_certificate(deployment, "admin", "admin", directory="other"),
        "log_name=other": issue_certificate(deployment, "admin", "foreign", "--log-name=other"),
    }
    for expected_message, tls_options in options_by_message.items():
        for command in sum(COMMANDS_BY_ROLE.values(), []):
            assert_denied(deployment, command, tls_options, expected_message)
    assert deployment.read_records() == ["confidential"]
    assert deployment.get_status()["consumers"] == []


def test_each_role_permits_exactly_its_commands(deployment):
    for role_index, role in enumerate(COMMANDS_BY_ROLE):
        remove_certificate(deployment, "client")
        tls_options = issue_certificate(deployment, role, "client")
        for required_index, (required_role, commands) in enumerate(COMMANDS_BY_ROLE.items()):
            for command in commands:
                if required_index <= role_index:
                    run_client(deployment, command, tls_options)
                else:
                    assert_denied(deployment, command, tls_options, f"requires role={required_role}")
        assert deployment.read_records() == ["confidential"] + ["new"] * 2 * max(role_index - 1, 0)


def test_etcd_accepts_only_certificates_of_its_own_authority(deployment):
    directory = deployment.directory / CERTIFICATES

    def get_etcd_version(name):
        context = ssl.create_default_context(cafile=directory / "etcd/ca.crt")
        if name:
            context.load_cert_chain(directory / f"{name}.crt", directory / f"{name}.key")
        connection = HTTPSConnection("127.0.0.1", ETCD_PORT, context=context, timeout=TIMEOUT_SECONDS)
        with closing(connection):
            connection.request("GET", "/version")
            return json.load(connection.getresponse())

    assert "etcdserver" in get_etcd_version("etcd/client")
    for name in None, "admin", "n1":
        with pytest.raises((ssl.SSLError, ConnectionError)):
            get_etcd_version(name)
    assert 'role="etcd"' in run_client(deployment, "read", list_tls_options("etcd/client"), expected_status=2)


def test_node_starts_only_with_tls_and_its_own_certificate(deployment):
    deployment.kill_node("n3")
    for name in "admin", "n1":
        output = deployment.run_command(
            "serve", "--node=n3", f"--set=nodes.n3.tls.certificate_file=certs/{name}.crt",
            f"--set=nodes.n3.tls.key_file=certs/{name}.key", expected_status=2)
        assert f"name={name}" in output and "name=n3 role=node" in output
    tables = deployment.config_path.read_text().split("\n\n")
    for header in "[nodes.n3.tls]", "[etcd.tls]":
        text = "\n\n".join(table for table in tables if header not in table)
        deployment.config_path.write_text(text.replace("https:", "http:") if "etcd" in header else text)
        assert "allow_insecure_network" in deployment.run_command("serve", "--node=n3", expected_status=2)


def test_sighup_replaces_the_authority_and_ignores_invalid_files(deployment):
    directory = deployment.directory / CERTIFICATES
    (directory / "n1.crt").write_text("invalid")
    deployment.signal_nodes(signal.SIGHUP, "n1")
    wait_until(lambda: "n1.crt" in (deployment.directory / "cluster/n1.log").read_text())
    assert "confidential" in run_client(deployment, "read --node=n1", list_tls_options("admin"))

    old_options = issue_certificate(deployment, "admin", "old")
    deployment.run_executable("certs", "init", "--directory=new")
    for name in *NODES, "admin":
        issue_certificate(deployment, "node" if name in NODES else name, name, directory="new")
    for path in deployment.directory.glob("new/*.*"):
        shutil.copy(path, directory)
    deployment.signal_nodes(signal.SIGHUP, *NODES)
    for node in NODES:
        wait_until(lambda: deployment.run_command("read", f"--node={node}", expected_status=None))
    deployment.append_records(["reloaded"])
    assert_denied(deployment, "read", old_options, "unknown ca")


def test_data_and_keys_are_private_and_logs_hold_neither(deployment):
    deployment.append_records(["confidential" * 100_000], expected_status=1)
    deployment.run_command("switchover", "--timeout=60s")
    wait_until(lambda: deployment.get_status()["archived_lsn"] == 1)
    for pattern in "cluster/n?", "cluster/n?/*", "cluster/etcd1", "**/*.key", "cluster/*.log", "archive/**/*":
        modes = {path: path.stat().st_mode for path in deployment.directory.glob(pattern)}
        assert modes and [path for path, mode in modes.items() if mode & 0o077] == []
    secrets = ["confidential", *(path.read_text().split("\n")[2]
                                 for path in deployment.directory.rglob("*.key"))]
    for path in deployment.directory.glob("cluster/*.log"):
        assert not any(secret in path.read_text() for secret in secrets), path
