"""An engine reads the commits of other writers over a slow link."""

import json

import pytest

from engine_instances import WALLET, run_engine_command
from isolated_deployment import IsolatedDeployment
from wallet_faults import start_wallet_server
from wallet_protocol import PAYOUT, RESPONSE_HEADER, TRANSACTION, encode_request


@pytest.fixture
def deployment_class():
    return IsolatedDeployment


@pytest.fixture(autouse=True)
def start_cluster(deployment):
    deployment.waits_for_prewriting = False
    deployment.start_cluster("--set=failure_timeout=5s")


def limit_engine_bandwidth(deployment, rate):
    deployment.run_on_host("router", f"tc qdisc add dev engine root tbf rate {rate} burst 32kb latency 100ms")


def check_transactions_succeed(deployment):
    result = run_engine_command(deployment, WALLET, "bench", "--rate=100", "--duration=200ms", "--json",
                                "--connections=1", "--timeout=20s", "--poll-duration=0s")
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert report["confirmed_count"] == report["offered_count"] > 0


def test_starts_although_one_commit_takes_longer_than_timeout(deployment):
    deployment.append_records(["x" * 1_000_000])
    limit_engine_bandwidth(deployment, "1500kbit")
    start_wallet_server(deployment, "engine", "--poll-duration=0s").wait_for_state("following")


def test_does_not_download_own_commits_to_reach_one_of_another_writer(deployment):
    server = start_wallet_server(deployment, "engine", "--timeout=60s", "--poll-duration=0s")
    server.wait_for_state("active")
    deployment.append_records(["other"])
    check_transactions_succeed(deployment)
    with deployment.connect_socket("engine") as connection, connection.makefile("rb") as stream:
        for transaction_id in range(1000, 1200):
            connection.sendall(encode_request(0, TRANSACTION, 7, transaction_id, PAYOUT, 1,
                                              (bytes(65535),) * 6))
            assert RESPONSE_HEADER.unpack(stream.read(RESPONSE_HEADER.size))[3] == 0
    limit_engine_bandwidth(deployment, "10mbit")
    deployment.append_records(["other"])
    check_transactions_succeed(deployment)
