"""Many logs on shared nodes: a fault of a node affects all its logs, and a fault of one log no other."""

import json
import signal

from deployment import TIMEOUT_SECONDS, format_commit_line, wait_until
from many_logs import append_to_log, create_logs, list_logs, wait_for_logs

NODES = [f"n{number}" for number in range(1, 7)]


def wait_until_redundant(deployment):
    return wait_for_logs(deployment, lambda log: log["writable"] and log["can_fail_over"])


def wait_for_commits_in_each_log(deployment):
    start = wait_for_logs(deployment, lambda log: log["writable"])
    wait_for_logs(deployment, lambda log: log["commit_lsn"] > start[log["log"]]["commit_lsn"])


def test_every_commit_of_64_logs_survives_a_killed_node_a_handover_and_a_power_loss(deployment):
    deployment.start_cluster("--nodes=6", "--racks=3", "--logs=64")
    wait_until_redundant(deployment)
    bench = deployment.start_command("bench", "--json", "--logs=64", "--rate=2000", "--clients=2",
                                     "--duration=1h", "--timeout=60s")
    wait_for_commits_in_each_log(deployment)

    for node, signal_number in ("n2", signal.SIGKILL), ("n3", signal.SIGTERM):
        deployment.kill_node(node, signal_number)
        wait_for_logs(deployment,
                      lambda log: log["writable"] and node not in [log["primary"], *log["standbys"]])
        wait_for_commits_in_each_log(deployment)
        deployment.start_node(node)
        wait_until_redundant(deployment)

    for node in NODES:
        with deployment.expect_exit(node):
            deployment.inject_fault(node, "--power-loss")
    for node in NODES:
        deployment.start_node(node)
    wait_until_redundant(deployment)
    wait_for_commits_in_each_log(deployment)

    bench.send_signal(signal.SIGINT)
    report = json.loads(bench.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert bench.returncode == 0
    assert report["offered_count"] == report["confirmed_count"] == report["verified_count"] > 0


def test_a_full_log_with_a_stopped_reader_changes_no_other_log(deployment):
    deployment.start_cluster("--set=failure_timeout=10s", "--set=node_budget=1GB")
    create_logs(deployment, "quiet-1", "quiet-2", "quiet-3")
    create_logs(deployment, "full", "--budget=256MiB")
    epochs = {name: log["epoch"] for name, log in wait_until_redundant(deployment).items()}
    reader = deployment.start_command("read", "--log=full", "--follow")
    append_to_log(deployment, "full", "first")
    assert "first" in reader.stdout.readline()
    reader.send_signal(signal.SIGSTOP)

    lines = format_commit_line("x" * 500_000) * 100
    wait_until(lambda: "log_full" in deployment.run_command("append", "--log=full", "--timeout=60s",
                                                            input_text=lines, expected_status=None))
    for name in "quiet-1", "quiet-2", "quiet-3":
        append_to_log(deployment, name, *["y" * 500_000] * 8)
        assert len(deployment.read_records(f"--log={name}")) == 8
    logs = list_logs(deployment)
    assert {name: logs[name]["epoch"] for name in epochs} == epochs


def test_each_log_has_its_own_archive(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--logs=3")
    names = "log-1", "log-2", "log-3"
    for name in names:
        append_to_log(deployment, name, f"first of {name}", f"second of {name}")
    for name in names:
        arguments = "status", "--json", f"--log={name}", "--timeout=30s"
        wait_until(lambda: json.loads(deployment.run_command(*arguments))["archived_lsn"] == 2,
                   interval_seconds=0.25)
    logs = list_logs(deployment)
    deployment.kill_nodes()
    for name in names:
        output = deployment.run_executable("read", f"--archive={file_url}",
                                           f"--log-id={logs[name]['log_id']}").stdout
        assert [json.loads(line)["records"] for line in output.splitlines()] == [[f"first of {name}"],
                                                                                 [f"second of {name}"]]
