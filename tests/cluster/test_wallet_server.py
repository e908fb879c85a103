"""`rwal-wallet serve` and its client, on loopback."""

import json
import os
import re
import signal
import socket
import struct
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

import rwal
from certificates import CERTIFICATES, issue_certificate, remove_certificate, run_openssl
from deployment import BUILD_DIRECTORY, TIMEOUT_SECONDS, wait_until
from engine_instances import WALLET, check_wallet, run_engine_command
from wallet_protocol import (BET, DEPOSIT, PAYOUT, READ_BALANCE, RESPONSE_HEADER, TRANSACTION,
                             create_tls_context, encode_request)
from wallet_servers import WalletServer, start_bench

INVALID_ARGUMENT, UNAVAILABLE, EXPIRED = 1, 5, 9


@contextmanager
def connect_wallet(address, tls_context=None):
    host, _, port = address.rpartition(":")
    connection = socket.create_connection((host, int(port)), TIMEOUT_SECONDS)
    with tls_context.wrap_socket(connection) if tls_context else connection as connection:
        with connection.makefile("rwb") as stream:
            yield stream


def receive_response(stream):
    """Returns the request id, and either the balance or the error code and message."""
    header = stream.read(RESPONSE_HEADER.size)
    request_id, _, balance, error_code, message_bytes = RESPONSE_HEADER.unpack(header)
    return request_id, (error_code, stream.read(message_bytes).decode()) if error_code else balance


def send_requests(address, *requests):
    """Each request holds the arguments of `encode_request` after the id. Returns the results in order."""
    with connect_wallet(address) as stream:
        stream.write(b"".join(encode_request(index, *request) for index, request in enumerate(requests)))
        stream.flush()
        return [result for _, result in sorted(receive_response(stream) for _ in requests)]


def is_read_answered(stream):
    try:
        stream.write(encode_request(0, READ_BALANCE, 7))
        stream.flush()
        return bool(stream.peek(1) and receive_response(stream))
    except OSError:
        return False


def is_served(deployment, address, certificate_name):
    context = certificate_name and create_tls_context(deployment.directory / CERTIFICATES, certificate_name)
    try:
        with connect_wallet(address, context) as stream:
            return is_read_answered(stream)
    except OSError:
        return False


def run_bench(deployment, *options):
    return run_engine_command(deployment, WALLET, "bench", "--rate=1000", "--duration=100ms", "--json",
                              *options)


def test_bench_warns_of_used_ids(deployment):
    deployment.start_cluster()
    WalletServer(deployment, "a", "--timeout=30s").wait_for_state("active")
    for first_id, expects_warning in ((1, False), (1, True), (100_000, False)):
        result = run_bench(deployment, "--timeout=60s", f"--first-id={first_id}")
        assert result.returncode == 0, result.stderr
        assert ("is not above highest_id" in result.stderr) == expects_warning


def test_repeated_ids_apply_once_across_takeover_and_restart(deployment):
    deployment.start_cluster()
    first = WalletServer(deployment, "a", "--timeout=30s", "--lease-timeout=2s")
    first_address = first.wait_for_state("active")
    second = WalletServer(deployment, "b", "--timeout=30s", "--lease-timeout=2s")
    second_address = second.wait_for_state("following")
    documents = (b"round 1", b"x" * 65535)
    requests = [(TRANSACTION, 7, 1, DEPOSIT, 100, documents), (TRANSACTION, 7, 2, BET, 101),
                (TRANSACTION, 7, 4, BET, 30), (TRANSACTION, 7, 3, PAYOUT, 50), (READ_BALANCE, 7)]
    expected_results = [100, -1, 70, 120, 120]
    assert send_requests(first_address, *requests, *requests) == 2 * expected_results
    assert "round 1" in deployment.run_command("read", "--timeout=60s")
    wait_until(lambda: first_address in send_requests(second_address, requests[0])[0][1])
    assert [result[0] for result in send_requests(second_address, *requests)] == [UNAVAILABLE] * len(requests)

    first.process.kill()
    second.wait_for_state("active")
    assert send_requests(second_address, *requests) == expected_results
    second.stop_process()
    second.start_process()
    assert send_requests(second.wait_for_state("active"), *requests) == expected_results


@pytest.mark.parametrize("node_build_directory", [
    BUILD_DIRECTORY, os.environ.get("RWAL_PREVIOUS_BUILD_DIRECTORY")], ids=["current", "previous"])
def test_read_writes_nothing_and_fails_after_takeover_during_lease(deployment, node_build_directory):
    if not node_build_directory:
        pytest.skip("RWAL_PREVIOUS_BUILD_DIRECTORY is not set")
    deployment.executable = Path(node_build_directory).resolve() / "bin/rwal"
    deployment.start_cluster()
    predecessor = WalletServer(deployment, "predecessor", "--timeout=30s")
    predecessor.wait_for_state("active")
    # With these intervals, no renewal or checkpoint reveals the takeover before the read does.
    server = WalletServer(deployment, "a", "--timeout=30s", "--lease-timeout=1h", "--checkpoint-interval=1h")
    server.wait_for_state("following")
    predecessor.process.kill()
    address = server.wait_for_state("active")
    assert send_requests(address, (TRANSACTION, 7, 1, DEPOSIT, 100), (READ_BALANCE, 7)) == [100, 100]
    deployment.append_records(["record of another writer"])
    assert send_requests(address, *[(READ_BALANCE, 7)] * 100) == [100] * 100
    assert deployment.get_status()["commit_lsn"] == 2

    # The takeover has no lsn, so only the holder of the name shows it.
    with rwal.Client.connect(rwal.ClientOptions(config_path=deployment.config_path), 60) as client:
        client.open_writer("wallet", timeout=TIMEOUT_SECONDS).close()
    # The fenced instance may exit before it sends the error.
    with suppress(OSError, struct.error):
        assert send_requests(address, (READ_BALANCE, 7)) != [100]
    assert server.process.wait(TIMEOUT_SECONDS) == 1
    assert "writer_fenced" in server.read_log()


def test_invalid_requests_get_errors_and_change_nothing(deployment):
    deployment.start_cluster()
    address = WalletServer(deployment, "a", "--timeout=30s").wait_for_state("active")
    errors = {"operation=9": (9, 7), "player=1000000": (READ_BALANCE, 10**6),
              "kind=3": (TRANSACTION, 7, 1, 3, 5), "amount=-5": (TRANSACTION, 7, 1, BET, -5),
              f"id={2**63}": (TRANSACTION, 7, 2**63, PAYOUT, 5)}
    for text, (code, message) in zip(errors, send_requests(address, *errors.values())):
        assert code == INVALID_ARGUMENT and text in message
    with connect_wallet(address) as stream:
        stream.write(encode_request(0, TRANSACTION, 7, 1, PAYOUT, 5, (b"truncated",))[:-1])
    results = send_requests(address, (TRANSACTION, 7, 2**26, PAYOUT, 1), (TRANSACTION, 7, 1, PAYOUT, 5),
                            (READ_BALANCE, 7))
    assert results == [1, 6, 6]


def test_client_follows_takeovers_without_failed_request(deployment):
    deployment.start_cluster("--tls")
    servers = [WalletServer(deployment, "a", "--timeout=30s", "--lease-timeout=1s")]
    servers[0].wait_for_state("active")
    bench = start_bench(deployment, "bench", "--read-percent=10")
    for name, signal_number in zip("bcd", (signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM)):
        servers.append(WalletServer(deployment, name, "--timeout=30s", "--lease-timeout=1s"))
        servers[-1].wait_for_state("following")
        bench.wait_for_results()
        servers[-2].process.send_signal(signal_number)
        servers[-1].wait_for_state("active")
        bench.wait_for_results()
    report = bench.stop_load()
    assert report["confirmed_count"] == report["offered_count"]
    assert servers[2].process.wait(TIMEOUT_SECONDS) == 0

    # The ids of a second run follow those of the first, and without an instance its requests time out.
    bench = start_bench(deployment, "second", "--history=second.history", timeout="3s")
    bench.wait_for_results()
    servers[-1].stop_process()
    result = run_bench(deployment, "--timeout=1s")
    assert result.returncode == 1 and "unavailable" in result.stderr
    assert bench.stop_load()["unknown_count"] > 0
    assert "outcome_unknown" in (deployment.directory / "second.history").read_text()
    payout_ids = [[int(line.split()[0]) for line in (deployment.directory / name).read_text().splitlines()]
                  for name in ("bench.payouts", "second.payouts")]
    assert max(payout_ids[0]) < min(payout_ids[1])
    check_wallet(deployment, "d.db")


def test_tls_admits_only_writers_and_allowed_names(deployment):
    deployment.start_cluster("--tls")
    options = {name: issue_certificate(deployment, role, name)
               for role, name in (("write", "engine"), ("read", "slots"), ("read", "prometheus"))}
    issue_certificate(deployment, "admin", "foreign", "--log-name=bonus")
    server = WalletServer(deployment, "a", "--timeout=30s", "--allow-client=slots", *options["engine"])
    address = server.wait_for_state("active")
    report = json.loads(run_bench(deployment, "--timeout=60s", *options["slots"]).stdout)
    assert report["confirmed_count"] == report["offered_count"] > 0

    names = "prometheus", "foreign", None, "n3", "slots", "admin"
    assert [name for name in names if is_served(deployment, address, name)] == ["slots", "admin"]
    wait_until(lambda: 'name="prometheus" has role="read"' in server.read_log())
    context = create_tls_context(deployment.directory / CERTIFICATES, "prometheus")
    with connect_wallet(address, context) as stream, pytest.raises(OSError, match="alert bad certificate"):
        stream.read(1)


def test_server_applies_deny_list_and_renewed_certificate_without_a_restart(deployment):
    deny_list_path = deployment.directory / "denied.txt"
    deny_list_path.write_text("name=poker\n")
    deployment.start_cluster("--tls", f"--set=deny_list_file={deny_list_path}")
    options = {name: issue_certificate(deployment, "write", name) for name in ("engine", "poker", "slots")}
    server = WalletServer(deployment, "a", "--timeout=30s", *options["engine"])
    address = server.wait_for_state("active")
    assert not is_served(deployment, address, "poker")
    wait_until(lambda: 'revoked the certificate with name="poker"' in server.read_log())

    context = create_tls_context(deployment.directory / CERTIFICATES, "slots")
    with connect_wallet(address, context) as stream, deny_list_path.open("a", buffering=1) as deny_list:
        assert is_read_answered(stream)
        deny_list.write(run_openssl(deployment, "x509 -noout -serial -in slots.crt"))
        wait_until(lambda: not is_served(deployment, address, "slots"))
        assert not is_read_answered(stream)
        deny_list.write("invalid\n")
    run_openssl(deployment, "genpkey -algorithm RSA -out rsa.key")
    key_path = deployment.directory / CERTIFICATES / "engine.key"
    key_path.with_name("rsa.key").rename(key_path)
    wait_until(lambda: "cannot load" in server.read_log())
    issue_certificate(deployment, "write", "engine")
    wait_until(lambda: "line 3" in server.read_log())
    assert not is_served(deployment, address, "slots") and is_served(deployment, address, "admin")

    def get_server_serial_number():
        with context.wrap_socket(socket.create_connection(address.split(":"), TIMEOUT_SECONDS)) as connection:
            return connection.getpeercert()["serialNumber"]

    expected_line = run_openssl(deployment, "x509 -noout -serial -in engine.crt")
    wait_until(lambda: f"serial={get_server_serial_number()}\n" == expected_line)


def test_revocation_outlasts_a_rewrite_of_the_deny_list(deployment):
    deny_list_path = deployment.directory / "denied.txt"
    deny_list_path.write_text("name=poker\n")
    deployment.start_cluster("--tls")
    options = {name: issue_certificate(deployment, "write", name) for name in ("engine", "poker")}
    server = WalletServer(deployment, "a", "--timeout=30s", f"--deny-list={deny_list_path}",
                          *options["engine"])
    address = server.wait_for_state("active")
    deny_list_path.write_text("")
    # Each iteration reloads the certificates and then the deny list, so two reports enclose a reload.
    for log_name in ("bonus", "lottery"):
        remove_certificate(deployment, "engine")
        issue_certificate(deployment, "write", "engine", f"--log-name={log_name}")
        wait_until(lambda: f'log_name="{log_name}"' in server.read_log())
    assert not is_served(deployment, address, "poker") and is_served(deployment, address, "admin")


def test_server_closes_the_oldest_unfinished_handshake_at_its_limit(deployment):
    deployment.start_cluster("--tls")
    server = WalletServer(deployment, "a", "--timeout=30s", "--threads=1",
                          *issue_certificate(deployment, "write", "engine"),
                          launcher=("prlimit", "--nofile=256"))
    address = server.wait_for_state("active")
    context = create_tls_context(deployment.directory / CERTIFICATES)
    with connect_wallet(address, context) as established_stream, ExitStack() as idle_connections:
        assert is_read_answered(established_stream)
        # The server admits 128 handshakes and uses 192 descriptors, so these would exclude the next client.
        for _ in range(200):
            idle_connections.enter_context(connect_wallet(address))
            assert is_read_answered(established_stream)  # Waits for the only network thread.
        assert is_served(deployment, address, "admin")


def test_server_keeps_its_certificate_if_renewal_names_another_log(deployment):
    deployment.start_cluster("--tls")
    server = WalletServer(deployment, "a", "--timeout=30s", *issue_certificate(deployment, "write", "engine"))
    address = server.wait_for_state("active")
    remove_certificate(deployment, "engine")
    issue_certificate(deployment, "write", "engine", "--log-name=bonus")
    wait_until(lambda: re.search('previous contents stay in use: .* log_name="bonus"', server.read_log()))
    assert is_served(deployment, address, "admin")


def test_serve_rejects_bad_options_before_it_registers_a_consumer(deployment):
    deployment.start_cluster()
    for options, expected_status, message in (
        ("--listen=7500", 2, "not HOST:PORT"),
        ("--listen=127.0.0.1:65536", 2, "not HOST:PORT"),
        ("--listen=0.0.0.0:0", 2, "needs --advertise"),
        ("--listen=127.0.0.1:0 --advertise=wallet", 2, "not HOST:PORT"),
        ("--listen=127.0.0.1:0 --allow-client=slots", 2, "requires TLS"),
        ("--listen=127.0.0.1:0 --deny-list=denied.txt", 2, "requires TLS"),
        (f"--listen=127.0.0.1:{deployment.base_port}", 1, "Address already in use"),
    ):
        result = run_engine_command(deployment, WALLET, "serve", "--database=a.db", "--timeout=60s",
                                    *options.split())
        assert result.returncode == expected_status and message in result.stderr, result.stderr
    assert "wallet" not in deployment.run_command("consumer", "list", "--timeout=60s")
