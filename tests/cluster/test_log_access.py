"""The logs that a certificate covers."""

import json
import os
import socket
import ssl
from pathlib import Path

import pytest

from certificates import (CERTIFICATES, assert_denied, issue_certificate, list_tls_options, run_client,
                          run_openssl)
from deployment import SERVICE_PORT, TIMEOUT_SECONDS
from many_logs import append_to_log, create_logs, list_logs
from test_monitoring import get_response

PREVIOUS_BUILD_DIRECTORY = os.environ.get("RWAL_PREVIOUS_BUILD_DIRECTORY")


def create_tls_context(deployment, name):
    directory = deployment.directory / CERTIFICATES
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.check_hostname = False
    context.load_cert_chain(directory / f"{name}.crt", directory / f"{name}.key")
    return context


def start_brands(deployment):
    deployment.start_cluster("--tls")
    create_logs(deployment, "brand-a-1", "brand-b-1")
    for log_name in "default", "brand-b-1":
        append_to_log(deployment, log_name, "confidential")


def test_certificate_of_one_brand_can_neither_read_write_nor_list_other_logs(deployment):
    start_brands(deployment)
    brand = issue_certificate(deployment, "admin", "brand-a", "--log=brand-a-*")
    assert "confirmed" in run_client(deployment, "append --log=brand-a-1", brand)
    run_client(deployment, "log create brand-a-2", brand)
    assert set(list_logs(deployment, *brand)) == {"brand-a-1", "brand-a-2"}
    for command in ("read --log=brand-b-1", "append --log=brand-b-1", "read --log=default", "read",
                    "read --log=brand-b-unknown", "log create brand-a-3 brand-b-2"):
        assert_denied(deployment, command, brand, "does not cover")
    for command in "cluster status", "inject --log=brand-a-1 --node=n1 --stall=1s":
        assert_denied(deployment, command, brand, "--role admin --log '*'")
    assert set(list_logs(deployment)) == {"default", "brand-a-1", "brand-a-2", "brand-b-1"}

    metrics = get_response("/metrics", context=create_tls_context(deployment, "brand-a"))[1]
    assert 'rwal_replica_synchronized{log="brand-a-1"}' in metrics
    assert "brand-b" not in metrics and "rwal_commit_lsn" not in metrics


def test_certificate_without_list_covers_only_initial_log(deployment):
    start_brands(deployment)
    admin = issue_certificate(deployment, "admin", "earlier")
    assert "confidential" in run_client(deployment, "read", admin)
    assert set(list_logs(deployment, *admin)) == {"default"}
    for command in "read --log=brand-b-1", "log create new":
        assert_denied(deployment, command, admin, "does not cover")
    assert_denied(deployment, "cluster status", admin, "--role admin --log '*'")


def test_list_of_logs_requires_role_that_release_0_4_rejects(deployment):
    deployment.start_cluster("--tls")
    issue_certificate(deployment, "write", "listed", "--log=other")
    assert "OU = write-logs" in run_openssl(deployment, "x509 -in listed.crt -noout -subject")
    run_openssl(deployment, "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -CA ca.crt"
                " -CAkey ca.key -subj /O=default/OU=write/CN=mixed -addext subjectAltName=URI:rwal:log:other"
                " -keyout mixed.key -out mixed.crt")
    assert "or neither" in run_client(deployment, "read", list_tls_options("mixed"), expected_status=2)
    for role, pattern in ("write", "a*b"), ("write", "a,URI:rwal:log:*"), ("write", ""), ("node", "*"):
        deployment.run_executable("certs", "issue", f"--directory={CERTIFICATES}", f"--role={role}",
                                  "--name=invalid",
                                  "--log", pattern, expected_status=2)


@pytest.mark.skipif(not PREVIOUS_BUILD_DIRECTORY, reason="RWAL_PREVIOUS_BUILD_DIRECTORY is not set")
def test_node_of_previous_release_rejects_certificate_that_lists_logs(deployment):
    current_executable = deployment.executable
    deployment.executable = Path(PREVIOUS_BUILD_DIRECTORY).resolve() / "bin/rwal"
    deployment.start_cluster("--tls")
    deployment.append_records(["confidential"])
    deployment.executable = current_executable
    listed = issue_certificate(deployment, "write", "listed", "--log=other")
    assert "confidential" not in deployment.run_command("read", "--timeout=2s", *listed, expected_status=1)
    assert deployment.read_records() == ["confidential"]


def test_wallet_accepts_only_certificates_that_cover_its_log(deployment):
    deployment.start_cluster("--tls")
    create_logs(deployment, "brand-a-1")
    wallet = deployment.executable.with_name("rwal-wallet")
    options = [f"--config={deployment.config_path}", "--log=brand-a-1", "--timeout=60s"]
    own = issue_certificate(deployment, "write", "own", "--log=brand-a-*")
    deployment.start_process(wallet, "serve", *options, *own, "--database=a.db",
                             f"--listen=127.0.0.1:{SERVICE_PORT}")
    bench = [wallet, "bench", *options, "--rate=200", "--duration=200ms", "--json"]
    assert json.loads(deployment.run_program(*bench, *own).stdout)["confirmed_count"] > 0
    for name, patterns in ("other", ["--log=brand-b-*"]), ("earlier", []):
        issue_certificate(deployment, "write", name, *patterns)
        with create_tls_context(deployment, name).wrap_socket(
                socket.create_connection(("127.0.0.1", SERVICE_PORT), TIMEOUT_SECONDS)) as connection:
            with pytest.raises(ssl.SSLError, match="bad certificate"):
                connection.recv(1)
