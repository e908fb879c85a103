"""Failures that other systems have had with many logs on one disk, and a power loss of all nodes."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import rwal
from deployment import NODES, TIMEOUT_SECONDS, wait_until
from many_logs import create_logs, get_cluster_status, list_logs, wait_for_logs
from node_metrics import read_node_metrics

NODE_BUDGET = 256 * 2**20
LARGE_RECORD = b"x" * 500_000


def start_cluster(deployment, log_count, *options, node_budget=NODE_BUDGET):
    """Returns the logs by name."""
    deployment.start_cluster(f"--logs={log_count}", f"--set=node_budget={node_budget}B",
                             "--set=failure_timeout=10s", *options)
    return wait_until_redundant(deployment)


def wait_until_redundant(deployment):
    return wait_for_logs(deployment, lambda log: log["writable"] and log["can_fail_over"])


@contextmanager
def open_log(deployment, log_name):
    options = rwal.ClientOptions(config_path=deployment.config_path)
    with (rwal.Cluster.connect(options, TIMEOUT_SECONDS) as cluster,
          cluster.open_log(log_name, TIMEOUT_SECONDS) as client):
        yield client


def commit_records(deployment, log_name, records):
    """Returns the number of confirmed commits, of one record each."""
    with open_log(deployment, log_name) as client, client.open_writer(timeout=TIMEOUT_SECONDS) as writer:
        outcomes = writer.commit_all([[record] for record in records], TIMEOUT_SECONDS)
        return sum(isinstance(outcome, rwal.Confirmed) for outcome in outcomes)


def commit_names(deployment, log_names):
    for name in log_names:
        assert commit_records(deployment, name, [name.encode()]) == 1


def assert_within_budget(deployment):
    for node in NODES:
        paths = deployment.get_data_directory(node).iterdir()
        assert sum(path.stat().st_size for path in paths) <= NODE_BUDGET


def restart_nodes(deployment, nodes=NODES):
    deployment.kill_nodes(nodes)
    for node in nodes:
        deployment.start_node(node)


def start_bench(deployment, *options):
    return deployment.start_command("bench", "--json", "--duration=1h", *options)


def stop_bench(process):
    """Returns the report, in which every confirmed commit is verified."""
    process.send_signal(signal.SIGINT)
    report = json.loads(process.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert process.returncode == 0 and report["verified_count"] >= report["confirmed_count"] > 0
    return report


def wait_for_more_commits(deployment, commit_count=1):
    """Waits until each log has that many."""
    start = wait_for_logs(deployment, lambda log: log["writable"])
    wait_for_logs(deployment, lambda log: log["commit_lsn"] >= start[log["log"]]["commit_lsn"] + commit_count)


def test_idle_logs_pin_no_space_while_another_log_overwrites_the_volume_ten_times(deployment):
    busy_name, *idle_names = start_cluster(deployment, 21)
    commit_names(deployment, idle_names)
    with open_log(deployment, busy_name) as client, client.open_writer(timeout=TIMEOUT_SECONDS) as writer:
        for _ in range(10 * NODE_BUDGET // (50 * len(LARGE_RECORD)) + 1):
            outcomes = list(writer.commit_all([[LARGE_RECORD]] * 50, TIMEOUT_SECONDS))
            assert all(isinstance(outcome, rwal.Confirmed) for outcome in outcomes), outcomes
            client.advance_checkpoint("engine", outcomes[-1].lsn, TIMEOUT_SECONDS, log_id=client.get_log_id())
    assert_within_budget(deployment)
    restart_nodes(deployment)
    wait_until_redundant(deployment)
    for node in NODES:
        for name in idle_names:
            assert deployment.read_records(f"--log={name}", f"--node={node}") == [name]


def test_deleting_interleaved_logs_of_a_full_volume_returns_their_space_while_a_node_is_killed(deployment):
    logs = start_cluster(deployment, 10)
    kept_name, *deleted_names = logs
    commit_names(deployment, [kept_name])
    while sum(commit_records(deployment, name, [LARGE_RECORD] * 8) for name in deleted_names) > 0:
        pass
    assert_within_budget(deployment)
    for name in deleted_names:
        wait_until(lambda: not deployment.run_executable(
            "log", "delete", name, f"--log-id={logs[name]['log_id']}", "--discard-commits",
            f"--config={deployment.config_path}", expected_status=None).returncode)
        restart_nodes(deployment, ["n3"])
    wait_until(lambda: all(node["replica_count"] == 2 for node in get_cluster_status(deployment)["nodes"]))
    wait_until_redundant(deployment)
    assert commit_records(deployment, kept_name, [LARGE_RECORD] * 200) == 200
    wait_until_redundant(deployment)
    assert_within_budget(deployment)
    assert deployment.read_records(f"--log={kept_name}", "--node=n3", "--to=1") == [kept_name]


def test_the_initial_log_and_the_volume_share_node_budget(deployment):
    (name,) = start_cluster(deployment, 1)
    for log_name in "default", name, "default":
        while commit_records(deployment, log_name, [LARGE_RECORD] * 20) > 0:
            pass
        assert_within_budget(deployment)
    logs = list_logs(deployment)
    assert logs["default"]["commit_lsn"] * len(LARGE_RECORD) > NODE_BUDGET / 2
    assert logs[name]["commit_lsn"] * len(LARGE_RECORD) > NODE_BUDGET / 8
    with open_log(deployment, "default") as client:
        client.advance_checkpoint("engine", client.get_commit_lsn(), TIMEOUT_SECONDS,
                                  log_id=client.get_log_id())
    wait_until(lambda: commit_records(deployment, "default", [LARGE_RECORD]) == 1)


def test_a_restart_of_all_nodes_changes_each_epoch_about_once_and_idle_logs_cause_no_flush(deployment):
    old_logs = start_cluster(deployment, 100, "--set=disk_model.flush_delay=1667us")
    restart_nodes(deployment)
    logs = wait_until_redundant(deployment)
    assert sum(log["epoch"] - old_logs[name]["epoch"] for name, log in logs.items()) < 2 * len(logs)

    def count_flushes():
        return read_node_metrics(deployment.config_path, "n1")["rwal_flush_latency_seconds_count"]

    def is_idle():
        old_count = count_flushes()
        time.sleep(1.5)
        return count_flushes() - old_count < 10

    wait_until(is_idle)


def test_a_node_with_a_slow_disk_catches_up_in_all_logs_while_they_commit(deployment):
    logs = start_cluster(deployment, 40, node_budget=2 * NODE_BUDGET)
    deployment.kill_node("n3")
    wait_for_logs(deployment, lambda log: log["writable"] and "n3" not in [log["primary"], *log["standbys"]])
    bench = start_bench(deployment, f"--logs={len(logs)}", "--rate=1000", "--record-size=20KB",
                        "--checkpoint-interval=0s", "--timeout=60s")
    wait_until(lambda: sum(log["commit_lsn"] for log in list_logs(deployment).values()) > 600)
    stop_bench(bench)
    bench = start_bench(deployment, f"--logs={len(logs)}", "--rate=500", "--checkpoint-interval=0s",
                        "--timeout=60s")
    deployment.start_node("n3", "--set=disk_model.bandwidth=100MB")
    wait_until_redundant(deployment)
    report = stop_bench(bench)
    assert report["offered_count"] == report["confirmed_count"]


def test_a_client_that_overloads_many_logs_causes_another_no_refusal_even_while_the_disks_stall(deployment):
    logs = start_cluster(deployment, 20, node_budget=4 * NODE_BUDGET)
    create_logs(deployment, "wallet")
    wallet = start_bench(deployment, "--log=wallet", "--rate=100", "--connections=1", "--timeout=60s")
    flood = start_bench(deployment, f"--logs={len(logs)}", "--clients=8", "--rate=4000", "--record-size=20KB",
                        "--checkpoint-interval=200ms")
    wait_for_more_commits(deployment)
    for node in NODES:
        deployment.inject_fault(node, "--stall=5s")
    wait_for_more_commits(deployment)
    assert stop_bench(flood)["refused_count"] > 0
    report = stop_bench(wallet)
    assert report["offered_count"] == report["confirmed_count"]
    for node in NODES:
        with open(f"/proc/{deployment.get_pid(node)}/status") as lines:
            assert next(int(line.split()[1]) for line in lines if line.startswith("VmHWM:")) < 2**20


def test_a_damaged_log_and_a_full_log_are_named_and_all_logs_return_after_a_failed_flush(deployment):
    names = list(start_cluster(deployment, 8))
    damaged_name, full_name, *other_names = names
    commit_names(deployment, other_names)
    assert commit_records(deployment, damaged_name, [bytes([index]) * 500_000 for index in range(10)]) == 10
    while commit_records(deployment, full_name, [LARGE_RECORD] * 20) > 0:
        pass
    epochs = {name: log["epoch"] for name, log in list_logs(deployment).items()}
    wait_until(lambda: any(problem["kind"] == "log_full" and problem["logs"] == [full_name]
                           for problem in get_cluster_status(deployment)["problems"]))

    # No node can repair the second commit.
    for node in NODES:
        with open(deployment.get_data_directory(node) / "volume", "r+b") as file:
            wait_until(lambda: file.seek(0) == 0 and b"\1" * 10_000 in file.read())
            file.seek(0)
            file.seek(file.read().index(b"\1" * 10_000))
            file.write(b"damage")
    deployment.run_command("read", f"--log={damaged_name}", "--from=2", "--to=2", expected_status=None)
    wait_until(lambda: any(problem["kind"] == "log_damaged" and problem["logs"] == [damaged_name]
                           for problem in get_cluster_status(deployment)["problems"]))
    commit_names(deployment, other_names)
    assert {name: log["epoch"] for name, log in list_logs(deployment).items()} == epochs

    with deployment.expect_exit("n1"):
        deployment.inject_fault("n1", "--fail-flush")
        commit_names(deployment, other_names)
    deployment.start_node("n1")
    wait_for_logs(deployment, lambda log: log["log"] not in other_names or log["can_fail_over"])
    for name in other_names:
        assert deployment.read_records(f"--log={name}", "--node=n1") == [name] * 3


def test_a_power_loss_of_all_nodes_during_their_flushes_loses_no_commit(deployment):
    # The flushes are so slow that one is always in progress. The busiest logs write to their extents.
    logs = start_cluster(deployment, 16, "--set=disk_model.flush_delay=20ms", node_budget=2 * NODE_BUDGET)
    bench = start_bench(deployment, f"--logs={len(logs)}", "--rate=5000", "--checkpoint-interval=200ms",
                        "--timeout=60s")
    for _ in range(3):
        wait_for_more_commits(deployment, 50)
        with ExitStack() as exit_stack, ThreadPoolExecutor() as executor:
            for node in NODES:
                exit_stack.enter_context(deployment.expect_exit(node))
            list(executor.map(lambda node: deployment.inject_fault(node, "--power-loss"), NODES))
        for node in NODES:
            deployment.start_node(node)
    wait_for_more_commits(deployment)
    report = stop_bench(bench)
    assert report["offered_count"] == report["confirmed_count"]
