"""The wallet reports only what it has done, checked or made durable."""

import json
import os
import re
import subprocess
from contextlib import suppress

import pytest

from deployment import NODES, TIMEOUT_SECONDS, wait_until
from engine_instances import WALLET, run_engine_command
from test_wallet_server import EXPIRED, INVALID_ARGUMENT, send_requests
from wallet_protocol import PAYOUT, READ_BALANCE, TRANSACTION
from wallet_servers import WalletServer

IDS_PER_PAGE = 256
WINDOW_PAGE_COUNT = 131_073


@pytest.fixture
def server(deployment):
    deployment.start_cluster("--set=failure_timeout=5s")
    return WalletServer(deployment, "a", "--timeout=30s", "--poll-duration=0s")


def test_reused_and_distant_ids_affect_no_other_transaction(server):
    payout = TRANSACTION, 7, 1, PAYOUT, 500
    for _ in range(2):
        first, reused, distant, most_distant, repeated, next_payout, balance = send_requests(
            server.wait_for_state("active"), payout, (TRANSACTION, 8, 1, PAYOUT, 90_000),
            (TRANSACTION, 9, 1_800_000_000, PAYOUT, 1), (TRANSACTION, 6, 1_800_000_000_000, PAYOUT, 1),
            payout, (TRANSACTION, 7, 2, PAYOUT, 100), (READ_BALANCE, 8))
        assert (first, distant, most_distant, repeated, next_payout, balance) == (500, 1, 1, 500, 600, 0)
        assert reused[0] == INVALID_ARGUMENT
        server.stop_process()
        server.start_process()


def test_audit_checks_payouts_whose_receipts_have_expired(deployment, server):
    # The wallet counts a confirmed payout only at a later request, so the last group may expire nothing.
    group_size = 1024
    payouts = [(TRANSACTION, 7, 1 + page * IDS_PER_PAGE, PAYOUT, 1)
               for page in range(WINDOW_PAGE_COUNT + group_size + 500)]
    address = server.wait_for_state("active")
    for start in range(0, len(payouts), group_size):
        group = payouts[start:start + group_size]
        assert send_requests(address, *group) == list(range(start + 1, start + 1 + len(group)))
    assert send_requests(address, payouts[0])[0][0] == EXPIRED
    server.stop_process()
    server.start_process()
    assert send_requests(server.wait_for_state("active"), payouts[0])[0][0] == EXPIRED
    for text, expected_status in ("1 1\n", 0), ("1 2\n", 1), ("1 1\n2 5\n", 1), ("1 1\n2 5", 1):
        (deployment.directory / "payouts.txt").write_text(text)
        result = run_engine_command(deployment, WALLET, "audit", "--timeout=30s", "--database=a.db",
                                    "--acknowledgments=payouts.txt")
        assert result.returncode == expected_status, (text, result.stderr)


def test_audit_finds_payouts_that_are_acknowledged_while_it_runs(deployment, server):
    address = server.wait_for_state("active")
    assert send_requests(address, (TRANSACTION, 7, 1, PAYOUT, 500)) == [500]
    file_path, pipe_path = deployment.directory / "payouts.txt", deployment.directory / "payouts.pipe"
    file_path.write_text("1 5")
    os.mkfifo(pipe_path)
    audit = deployment.start_process(
        WALLET, "audit", f"--config={deployment.config_path}", "--timeout=60s", "--database=a.db",
        f"--acknowledgments={file_path}", f"--acknowledgments={pipe_path}",
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    descriptors = []

    def open_pipe():
        with suppress(OSError):  # It has no reader yet.
            descriptors.append(os.open(pipe_path, os.O_WRONLY | os.O_NONBLOCK))
        return descriptors or audit.poll() is not None

    wait_until(open_pipe)
    assert descriptors, audit.stdout.read()
    # The audit has read the incomplete line of the first file.
    with open(descriptors[0], "w") as pipe, file_path.open("a", buffering=1) as file:
        file.write("00\n")
        assert send_requests(address, (TRANSACTION, 7, 2, PAYOUT, 100)) == [600]
        pipe.write("2 600\n")
    output = audit.communicate(timeout=TIMEOUT_SECONDS)[0]
    assert audit.returncode == 0 and output.count(": 1 payouts found exactly once") == 2, output


def test_instance_serves_after_reader_of_its_standard_error_has_exited(deployment, server):
    assert send_requests(server.wait_for_state("active"), (TRANSACTION, 7, 1, PAYOUT, 500)) == [500]
    follower = deployment.start_process(
        WALLET, "serve", f"--config={deployment.config_path}", "--timeout=30s", "--database=b.db",
        "--listen=127.0.0.1:0", "--poll-duration=0s", stderr=subprocess.PIPE, text=True)
    address = next(line for line in follower.stderr if line.startswith("following")).split("=")[-1].strip()
    follower.stderr.close()
    server.stop_process()
    wait_until(lambda: send_requests(address, (READ_BALANCE, 7)) == [500])


def test_closed_standard_streams_do_not_write_into_acknowledgments(deployment, server):
    server.wait_for_state("active")
    for descriptor, expected_status in (1, 1), (2, 0):
        # The second run warns that its ids are used.
        result = run_engine_command(
            deployment, "sh", "-c", f'exec "$@" {descriptor}>&-', "sh", WALLET, "bench", "--rate=1000",
            "--duration=200ms", "--timeout=60s", "--first-id=1", f"--acknowledgments={descriptor}.txt")
        assert re.fullmatch(r"(\d+ \d+\n)*", (deployment.directory / f"{descriptor}.txt").read_text())
        assert result.returncode == expected_status, result.stderr


def test_seed_syncs_directory_after_it_deletes_journal(deployment, server):
    assert send_requests(server.wait_for_state("active"), (TRANSACTION, 7, 1, PAYOUT, 500)) == [500]
    server.stop_process()
    trace = subprocess.check_output(
        ["strace", "--decode-fds=path", "--trace=/^(unlink|rename),fsync,fdatasync",
         "--output=/dev/stdout", "--env=ASAN_OPTIONS=detect_leaks=0", WALLET, "seed", "--from=a.db",
         "--database=backup.db"],
        cwd=deployment.directory, text=True)
    directory = re.escape(str(deployment.directory.resolve()))
    after_journal = trace.rpartition("backup.db-partial-journal")[2]
    assert re.search(rf"sync\(\d+<{directory}/backup.db-partial>\).*rename.*sync\(\d+<{directory}>\)",
                     after_journal, re.DOTALL), trace
    assert re.search(rf"sync\(\d+<{directory}>\)", trace.rpartition("-journal")[2]), trace


def test_overload_gives_results_at_disk_rate_and_refuses_other_requests(deployment, server):
    server.wait_for_state("active")
    for node in NODES:
        deployment.run_command("inject", f"--node={node}", "--timeout=60s", "--bandwidth=1MB")
    result = run_engine_command(deployment, WALLET, "bench", "--rate=4000", "--duration=8s",
                                "--connections=4", "--poll-duration=0s", "--json")
    report = json.loads(result.stdout)
    assert report["confirmed_count"] >= deployment.get_status()["commit_lsn"] / 2
    assert report["refused_count"] > report["unknown_count"]
