"""The volume of a running node: its space, damage to it, and the offline commands."""

import json
import os
from pathlib import Path

import pytest

from deployment import NODES, format_commit_line, wait_until
from many_logs import append_to_log, create_logs, list_logs, wait_for_logs

PREVIOUS_BUILD_DIRECTORY = os.environ.get("RWAL_PREVIOUS_BUILD_DIRECTORY")


def wait_until_redundant(deployment):
    return wait_for_logs(deployment, lambda log: log["writable"] and log["can_fail_over"])


def wait_until_stored(deployment, log_name, lsn):
    def is_stored():
        status = json.loads(deployment.run_command("status", "--json", f"--log={log_name}", "--timeout=30s"))
        return all(node.get("durable_lsn") == lsn for node in status["nodes"])

    wait_until(is_stored)


def damage_commit(deployment, node, lsn, *options):
    output = deployment.run_executable("inspect", deployment.get_data_directory(node), *options,
                                       f"--locate={lsn}", "--json").stdout
    location = json.loads(output)
    with open(location["path"], "r+b") as file:
        file.seek(location["offset"] + location["byte_count"] - 1)
        value = file.read(1)[0]
        file.seek(-1, 1)
        file.write(bytes([value ^ 0xff]))


def verify_directory(deployment, node, *options, expected_status=0):
    return deployment.run_executable("verify", deployment.get_data_directory(node), *options,
                                     expected_status=expected_status).stdout


def test_damage_in_extents_and_in_the_journal_is_reported_and_repaired(deployment):
    deployment.start_cluster("--set=node_budget=256MiB")
    create_logs(deployment, "large", "small")
    records = {"small": [], "large": []}

    def append_and_stop():
        wait_until_redundant(deployment)
        for name, record_bytes in ("small", 10), ("large", 100_000):
            for _ in range(3):
                records[name].append(str(len(records[name])) * record_bytes)
                append_to_log(deployment, name, records[name][-1])
            assert deployment.read_records(f"--log={name}") == records[name]
            wait_until_stored(deployment, name, len(records[name]))
        deployment.kill_nodes()
        for node in NODES:
            assert "intact: the volume, with replica_count=2" in verify_directory(deployment, node)

    def start_nodes():
        for node in NODES:
            deployment.start_node(node)

    append_and_stop()
    assert "last_lsn=3" in deployment.run_executable("inspect", deployment.get_data_directory("n1"),
                                                     "--log=large").stdout
    damage_commit(deployment, "n1", 2, "--log=large")
    assert "damaged: log=large" in verify_directory(deployment, "n1", expected_status=1)
    assert "intact: lsn=1 to lsn=3" in verify_directory(deployment, "n1", "--log=small")
    start_nodes()
    append_and_stop()

    # The latest small batches are only in the journal.
    damage_commit(deployment, "n2", 5, "--log=small")
    assert "log=small" in verify_directory(deployment, "n2", expected_status=1)
    start_nodes()
    append_and_stop()


def test_inspect_locates_a_commit_of_the_initial_log_and_refuses_bad_selections(deployment):
    deployment.start_cluster()
    for record in "first", "second", "third":
        deployment.append_records([record])
    wait_until_stored(deployment, "default", 3)
    deployment.kill_nodes()
    directory = deployment.get_data_directory("n1")
    location = json.loads(deployment.run_executable("inspect", directory, "--locate=2", "--json").stdout)
    with open(location["path"], "rb") as file:
        file.seek(location["offset"])
        assert file.read(location["byte_count"]).endswith(b"second")
    for options, expected_status, expected_message in [
        (["--locate=4"], 1, "lsn=4 is not stored"),
        (["--log=other"], 1, "has no volume"),
        (["--json"], 2, "--json requires --locate"),
    ]:
        assert expected_message in deployment.run_executable("inspect", directory, *options,
                                                             expected_status=expected_status).stderr


@pytest.mark.skipif(not PREVIOUS_BUILD_DIRECTORY, reason="RWAL_PREVIOUS_BUILD_DIRECTORY is not set")
def test_the_previous_release_refuses_a_directory_with_a_volume(deployment):
    deployment.start_cluster("--set=node_budget=256MiB")
    create_logs(deployment, "wallet")
    wait_until_redundant(deployment)
    deployment.kill_nodes()
    result = deployment.run_program(Path(PREVIOUS_BUILD_DIRECTORY).resolve() / "bin/rwal", "inspect",
                                    deployment.get_data_directory("n1"), expected_status=1)
    assert "cannot read the identity file: format_version=3" in result.stderr


def test_a_log_that_fills_the_volume_is_refused_alone_and_resumes_after_a_checkpoint(deployment):
    deployment.start_cluster("--set=failure_timeout=10s", "--set=node_budget=256MiB")
    create_logs(deployment, "bulk", "wallet")
    epochs = {name: log["epoch"] for name, log in wait_until_redundant(deployment).items()}
    lines = format_commit_line("x" * 500_000) * 100
    wait_until(lambda: "log_full" in deployment.run_command("append", "--log=bulk", "--timeout=60s",
                                                            input_text=lines, expected_status=None))
    assert "share of node_budget" in deployment.run_command("status", "--log=bulk", "--timeout=30s",
                                                            expected_status=None)
    append_to_log(deployment, "wallet", *["y" * 500_000] * 20)

    bulk = list_logs(deployment)["bulk"]
    assert bulk["commit_lsn"] * 500_000 > 128 * 2**20
    deployment.run_command("checkpoint", "--log=bulk", "--consumer=import", f"--lsn={bulk['commit_lsn']}",
                           f"--log-id={bulk['log_id']}", "--timeout=60s")
    append_to_log(deployment, "bulk", *["z" * 500_000] * 20)
    logs = list_logs(deployment)
    assert {name: logs[name]["epoch"] for name in epochs} == epochs
    for node in NODES:
        assert (deployment.get_data_directory(node) / "volume").stat().st_size <= 256 * 2**20


@pytest.mark.parametrize("has_archive", [False, True])
def test_an_idle_log_gives_its_released_space_to_another(deployment, file_url, has_archive):
    archive_options = [f"--set=archive_url={file_url}"] if has_archive else []
    deployment.start_cluster("--set=failure_timeout=10s", "--set=node_budget=256MiB", *archive_options)
    create_logs(deployment, "idle", "busy-1", "busy-2")
    log_id = wait_until_redundant(deployment)["idle"]["log_id"]

    def get_status():
        return json.loads(deployment.run_command("status", "--json", "--log=idle", "--timeout=30s"))

    append_to_log(deployment, "idle", *["x" * 500_000] * 120)
    if has_archive:
        wait_until(lambda: get_status()["archived_lsn"] == 120)
    else:
        deployment.run_command("checkpoint", "--log=idle", "--consumer=audit", "--lsn=120",
                               f"--log-id={log_id}")
    # The largest log trims first, so it must have done so whether or not the others have.
    for name in "busy-1", "busy-2":
        append_to_log(deployment, name, *["y" * 500_000] * 60)
    wait_until(lambda: get_status()["first_lsn"] > 1)
