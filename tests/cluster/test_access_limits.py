"""Connections without rights take bounded resources, and only usable TLS files replace working ones."""

import os
import resource
import socket
from contextlib import ExitStack, suppress

from certificates import (CERTIFICATES, assert_denied, issue_certificate, list_tls_options, run_client,
                          run_openssl)
from deployment import TIMEOUT_SECONDS, has_problem, wait_until
from test_wallet_server import connect_wallet, is_read_answered, is_served
from wallet_protocol import create_tls_context
from wallet_servers import WalletServer

MAX_HANDSHAKES = 400


def sign_certificate(deployment, role, name, string_mask="utf8only", key_usages="serverAuth,clientAuth"):
    """Replaces the certificate of an existing key."""
    (deployment.directory / CERTIFICATES / "request.cnf").write_text(
        f"[req]\nstring_mask={string_mask}\ndistinguished_name=subject\n[subject]\n"
        f"[usage]\nextendedKeyUsage={key_usages}\n")
    run_openssl(deployment,
                f"req -new -config request.cnf -key {name}.key -subj /O=default/OU={role}/CN={name} -out csr",
                f"x509 -req -in csr -CA ca.crt -CAkey ca.key -days 90 -extfile request.cnf -extensions usage "
                f"-out {name}.crt")


def start_with_deny_list(deployment, *options):
    path = deployment.directory / "denied.txt"
    path.touch()
    deployment.start_cluster("--tls", f"--set=deny_list_file={path}", *options)
    return path


def test_deny_list_revokes_a_name_that_is_a_bmp_string(deployment):
    deny_list_path = start_with_deny_list(deployment)
    options = issue_certificate(deployment, "write", "old_engine")
    sign_certificate(deployment, "write", "old_engine", string_mask="pkix")
    address = WalletServer(deployment, "a", "--timeout=30s").wait_for_state("active")
    assert is_served(deployment, address, "old_engine")
    run_client(deployment, "checkpoint --consumer=audit --lsn=0", options)
    assert "old_engine" in deployment.run_command("consumer", "list", "--timeout=60s")
    deny_list_path.write_text("name=old_engine\n")
    wait_until(lambda: not is_served(deployment, address, "old_engine"))
    wait_until(lambda: "revoked" in run_client(deployment, "history", options, expected_status=None))
    assert_denied(deployment, "append", options, "revoked")


def test_renewal_without_a_key_usage_leaves_the_previous_certificate_in_use(deployment):
    deployment.start_cluster("--tls")
    server = WalletServer(deployment, "a", "--timeout=30s", *issue_certificate(deployment, "write", "engine"))
    address = server.wait_for_state("active")
    sign_certificate(deployment, "node", "n1", key_usages="clientAuth")
    sign_certificate(deployment, "write", "engine", key_usages="clientAuth")
    wait_until(lambda: "verification" in server.read_log() or not is_served(deployment, address, "admin"))
    assert is_served(deployment, address, "admin")
    deployment.wait_for_status(lambda status: has_problem(status, "n1.crt fails verification"))
    run_client(deployment, "history", list_tls_options("admin"))


def test_wallet_loads_new_files_with_the_same_modification_time(deployment):
    deployment.start_cluster("--tls")
    address = WalletServer(deployment, "a", "--timeout=30s").wait_for_state("active")
    deployment.run_executable("certs", "init", "--directory=other")
    issue_certificate(deployment, "write", "slots", directory="other")
    assert not is_served(deployment, address, "../../other/slots")
    ca_path, new_path = deployment.directory / CERTIFICATES / "ca.crt", deployment.directory / "other/ca.crt"
    new_path.write_text(ca_path.read_text() + new_path.read_text())
    os.utime(new_path, ns=(0, ca_path.stat().st_mtime_ns))
    new_path.rename(ca_path)
    wait_until(lambda: is_served(deployment, address, "../../other/slots"))


def test_idle_connections_leave_the_wallet_descriptors_for_game_servers_and_the_deny_list(deployment):
    deny_list_path = start_with_deny_list(deployment)
    issue_certificate(deployment, "write", "slots")
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (512, limits[1]))
    try:
        server = WalletServer(deployment, "a", "--timeout=30s")
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    address = server.wait_for_state("active")
    context = create_tls_context(deployment.directory / CERTIFICATES, "slots")
    with connect_wallet(address, context) as stream, ExitStack() as connections:
        assert is_read_answered(stream)
        for _ in range(600):
            connections.enter_context(socket.create_connection(address.split(":"), TIMEOUT_SECONDS))
        deny_list_path.write_text("name=slots\n")
        wait_until(lambda: not is_read_answered(stream))
        wait_until(lambda: is_served(deployment, address, "admin"))
    assert "Too many open files" not in server.read_log()


def test_wallet_without_tls_closes_connections_beyond_its_descriptor_reserve(deployment):
    deployment.start_cluster()
    server = WalletServer(deployment, "a", "--timeout=30s", launcher=("prlimit", "--nofile=512"))
    address = server.wait_for_state("active")
    with ExitStack() as connections:
        for _ in range(450):
            last = connections.enter_context(socket.create_connection(address.split(":"), TIMEOUT_SECONDS))
        assert last.recv(1) == b""


def test_node_closes_the_oldest_of_too_many_unfinished_handshakes(deployment):
    deployment.start_cluster("--tls")
    with ExitStack() as stack:
        sockets = [stack.enter_context(deployment.connect_socket("n1")) for _ in range(2 * MAX_HANDSHAKES)]
        for connection in sockets:
            connection.sendall(b"\x16\x03\x01\x00\x04\x01" + (131_000).to_bytes(3, "big"))
        log_path = deployment.config_path.with_name("n1.log")
        wait_until(lambda: "rejected the connection" in log_path.read_text())
        assert f"max_handshakes={MAX_HANDSHAKES}" in log_path.read_text()
        run_client(deployment, "history", list_tls_options("admin"))


def test_metrics_endpoint_does_not_buffer_an_endless_chunk_header(deployment):
    deployment.start_cluster()
    with socket.create_connection(("127.0.0.1", deployment.base_port + 1), TIMEOUT_SECONDS) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\nHost: n1\r\nTransfer-Encoding: chunked\r\n\r\n0;name=")
        with suppress(ConnectionError):
            connection.sendall(b"x" * 100_000 + b"\r\n\r\n")
            assert connection.recv(100) == b""


def test_idle_connections_do_not_exclude_a_liveness_probe(deployment):
    deployment.start_cluster()
    address = ("127.0.0.1", deployment.base_port + 1)
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_connection(address, TIMEOUT_SECONDS))
                   for _ in range(300)]
        sockets[-1].sendall(b"GET /livez HTTP/1.1\r\nHost: n1\r\n\r\n")
        assert sockets[-1].recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"


def test_client_rejects_a_top_level_key_inside_a_table(deployment):
    (deployment.directory / "client.toml").write_text(
        f'[nodes.n1]\naddress = "127.0.0.1:{deployment.base_port}"\n[nodes.n1.tls]\ndeny_list_file = "a"\n')
    result = deployment.run_executable("history", "--config=client.toml", expected_status=2)
    assert "deny_list_file at line 4" in result.stderr


def test_bench_without_the_admin_role_changes_nothing(deployment):
    deployment.start_cluster("--tls")
    bench = "bench --rate=10 --duration=100ms --connections=1"
    assert_denied(deployment, bench, issue_certificate(deployment, "write", "engine"), "requires role=admin")
    status = deployment.get_status()
    assert (status["consumers"], status["commit_lsn"]) == ([], 0)
    run_client(deployment, bench, list_tls_options("admin"))
