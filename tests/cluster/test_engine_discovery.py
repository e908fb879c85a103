"""Discovery and monitoring of an engine whose instances are separate processes."""

import asyncio
import json
import signal
import subprocess
import time
from urllib.request import urlopen

import pytest

import rwal
from balance_engine import BalanceInstance
from certificates import CERTIFICATES, assert_denied, issue_certificate, run_client, run_openssl
from deployment import BASE_PORT, NODES, TIMEOUT_SECONDS, wait_until

ENGINE = "balances"


def list_engines(deployment):
    """Returns None while the primary changes."""
    output = deployment.run_command("engine", "list", "--json", "--timeout=60s", expected_status=None)
    return json.loads(output) if output else None


def wait_for_states(deployment, *expected_states):
    """Each of `expected_states` is "INSTANCE STATE". Returns the engine."""
    engines = []

    def has_expected_states():
        engines[:] = list_engines(deployment) or []
        return sorted(f"{entry['instance']} {entry['state']}" for engine in engines
                      for entry in engine["instances"]) == sorted(expected_states)

    wait_until(has_expected_states)
    return engines[0]


def wait_for_problems(deployment, *expected_kinds):
    return deployment.wait_for_status(lambda status: status["writable"] and sorted(expected_kinds) == sorted(
        problem["kind"] for problem in status["problems"] if problem["kind"].startswith("engine_")))


def wait_for_instance(client, expected_instance):
    active = client.get_active_instance(ENGINE, TIMEOUT_SECONDS)
    while (active and active.instance) != expected_instance:
        previous, active = active, client.wait_for_instance_change(ENGINE, active, TIMEOUT_SECONDS)
        assert active != previous
    return active


def start_active_instance(deployment, name, **options):
    instance = BalanceInstance(deployment, name, **{"thread_count": 0, **options})
    instance.wait_for_events("active")
    return instance


def test_read_certificate_follows_takeovers_across_failovers_of_the_log(deployment):
    deployment.start_cluster("--tls")
    read_options = issue_certificate(deployment, "read", "game")
    paths = (deployment.directory / CERTIFICATES / name for name in ("ca.crt", "game.crt", "game.key"))
    options = rwal.ClientOptions(config_path=deployment.config_path, tls=rwal.TlsOptions(*paths))
    command = f"engine active --engine={ENGINE}"
    assert "does not exist" in run_client(deployment, command, read_options, expected_status=1)
    watch = deployment.start_command(*command.split(), "--watch", "--json", "--timeout=60s")
    assert not json.loads(watch.stdout.readline())["active"]

    with rwal.Client.connect(options, TIMEOUT_SECONDS) as client:
        first = start_active_instance(deployment, "a")
        active = wait_for_instance(client, "a")
        assert active.address == "a.example:7000"
        assert json.loads(watch.stdout.readline()) == {
            "engine": ENGINE, "active": True, "instance": "a", "address": active.address,
            "takeover_id": f"{active.takeover_id:016x}"}
        wait_until(lambda: run_client(deployment, command, read_options, None)
                   == 'instance="a" address="a.example:7000"\n')

        primary = deployment.wait_until_synchronized()["primary"]
        deployment.kill_node(primary)
        deployment.wait_until_replaced(primary)
        assert wait_for_instance(client, "a") == active
        deployment.start_node(primary)
        second = BalanceInstance(deployment, "b", thread_count=0)
        first.kill_process()
        assert wait_for_instance(client, "b").address == "b.example:7000"
        assert any(json.loads(line)["instance"] == "b" for line in watch.stdout)

        deployment.signal_nodes(signal.SIGSTOP, deployment.wait_until_synchronized()["primary"])
        second.process.send_signal(signal.SIGSTOP)
        first.start_process()
        assert wait_for_instance(client, "a").takeover_id != active.takeover_id


def test_asyncio_wait_ends_at_change_timeout_or_cancellation(deployment, config_path):
    async def watch_engine():
        async with await rwal.AsyncClient.connect(rwal.ClientOptions(config_path=config_path)) as client:
            assert await client.get_active_instance(ENGINE, TIMEOUT_SECONDS) is None
            assert await client.wait_for_instance_change(ENGINE, None, timeout=0.1) is None
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(client.wait_for_instance_change(ENGINE, None, float("inf")), 0.1)
            with pytest.raises(rwal.Error, match="invalid_argument"):
                await client.wait_for_instance_change("two\nlines", None)
            change = asyncio.create_task(client.wait_for_instance_change(ENGINE, None, TIMEOUT_SECONDS))
            BalanceInstance(deployment, "é", thread_count=0)
            assert (await change).address == "é.example:7000"

    asyncio.run(watch_engine())


def test_get_fails_and_wait_continues_while_log_is_down(deployment, config_path):
    start_active_instance(deployment, "a")
    with rwal.Client.connect(rwal.ClientOptions(config_path=config_path), TIMEOUT_SECONDS) as client:
        active = wait_for_instance(client, "a")
        for node in NODES:
            deployment.kill_node(node)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        with pytest.raises(rwal.Error, match="unavailable"):
            while time.monotonic() < deadline:
                client.get_active_instance(ENGINE, timeout=0.1)
        previous = rwal.ActiveInstance("other", "", 1)
        assert client.wait_for_instance_change(ENGINE, previous, timeout=0.1) == previous
        for node in NODES:
            deployment.start_node(node)
        assert wait_for_instance(client, "a") == active


def test_wait_fails_from_the_revocation_of_a_certificate_until_its_renewal(deployment):
    deny_list_path = deployment.directory / "denied.txt"
    deny_list_path.touch()
    deployment.start_cluster("--tls", f"--set=deny_list_file={deny_list_path}")
    issue_certificate(deployment, "read", "slots")
    config_path = deployment.config_path.with_name("slots.toml")
    config_path.write_text(deployment.config_path.read_text().replace("certs/admin.", "certs/slots."))
    with rwal.Client.connect(rwal.ClientOptions(config_path=config_path), TIMEOUT_SECONDS) as client:
        assert client.get_active_instance(ENGINE, TIMEOUT_SECONDS) is None
        deny_list_path.write_text(run_openssl(deployment, "x509 -noout -serial -in slots.crt"))
        with pytest.raises(rwal.Error, match="permission_denied.*revoked"):
            client.wait_for_instance_change(ENGINE, None, TIMEOUT_SECONDS)

        def is_watch_current():
            try:
                return client.wait_for_instance_change(ENGINE, rwal.ActiveInstance("a", "", 1), 0.1) is None
            except rwal.Error:
                return False

        issue_certificate(deployment, "read", "slots")
        wait_until(is_watch_current)


def test_dead_engine_is_reported_after_restart_of_all_nodes_until_it_is_retired(deployment):
    deployment.start_cluster("--tls")
    instance = start_active_instance(deployment, "a")
    wait_for_states(deployment, "a active")
    retire_arguments = "engine", "retire", f"--engine={ENGINE}", "--timeout=60s"
    refusal = deployment.run_command(*retire_arguments, expected_status=1)
    assert "is not stopped" in refusal and f"process_id={instance.process.pid}" in refusal
    instance.kill_process()
    for node in NODES:
        deployment.kill_node(node)
    for node in NODES:
        deployment.start_node(node)
    wait_for_problems(deployment, "engine_inactive")
    assert wait_for_states(deployment, "a stopped")["active_instance"] is None
    for engine, expected in (ENGINE, "No active instance."), ("balance", 'engine="balance" does not exist'):
        assert expected in deployment.run_command("engine", "active", f"--engine={engine}", "--timeout=60s",
                                                  expected_status=1)

    assert_denied(deployment, f"engine retire --engine={ENGINE}",
                  issue_certificate(deployment, "write", "engine"), "requires role=admin")
    deployment.run_command("checkpoint", f"--consumer={ENGINE}-audit", "--lsn=0", "--timeout=60s")
    wait_until(lambda: "retired" in deployment.run_command(*retire_arguments, expected_status=None))
    assert wait_for_problems(deployment)["consumers"] == [{"consumer": f"{ENGINE}-audit", "lsn": 0}]
    assert deployment.run_command("engine", "list", "--timeout=60s") == "No engines.\n"
    assert f'engine retire engine="{ENGINE}"' in deployment.run_command("history", "--timeout=60s")


def test_lagging_follower_is_reported_and_duplicate_name_is_refused(deployment, config_path):
    first = start_active_instance(deployment, "a", thread_count=1)
    first.wait_for_events("confirmed", 100)
    # This instance never finishes its recovery, so it cannot take over.
    follower = BalanceInstance(deployment, "b", thread_count=0, apply_delay_us=10**9)
    wait_for_states(deployment, "a active", "b lagging")
    duplicate = BalanceInstance(deployment, "b", thread_count=0)
    assert "is already running" in duplicate.wait_for_exit()
    assert duplicate.process.returncode == 1
    status = wait_for_problems(deployment, "engine_no_follower")
    engine = wait_for_states(deployment, "a active", "b lagging")
    assert engine["active_instance"] == "a"
    assert engine["instances"][1]["process_id"] == follower.process.pid
    assert all(entry["lsn"] == 0 and entry["lag_commits"] >= 100 for entry in engine["instances"][1:])

    metrics_port = BASE_PORT + 1 + 2 * NODES.index(status["primary"])
    with urlopen(f"http://127.0.0.1:{metrics_port}/metrics") as response:
        metrics = response.read().decode()
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    assert f'rwal_engine_duplicate_instances{{engine="{ENGINE}"}} 0\n' in metrics
    assert f'rwal_engine_current_followers{{engine="{ENGINE}"}} 0\n' in metrics
    assert metrics.count('engine_instance="b"') == 1

    BalanceInstance(deployment, "c", thread_count=0)
    wait_for_problems(deployment)
