"""Upgrades to rwal-next, which has one more field, control record and format_version."""

import json
import re
import shutil
import signal

import pytest

from deployment import BUILD_DIRECTORY, NODES, TIMEOUT_SECONDS, get_node_status, has_problem

CURRENT_RELEASE = BUILD_DIRECTORY / "bin/rwal"
NEXT_RELEASE = BUILD_DIRECTORY / "bin/rwal-next"
VERSION = 3
# The tag of the new control record, its size, and the tag of the new field.
NEXT_RECORD_PATTERN = rb"(?s)\xfa\x7f.\xfa\x7f\x0anext-field"


@pytest.fixture(autouse=True)
def cluster(deployment, file_url):
    deployment.start_cluster("--tls", f"--set=archive_url={file_url}")
    deployment.wait_until_synchronized()


def start_release(deployment, node, executable):
    """Clients continue to run the current release."""
    deployment.executable = executable
    process = deployment.start_node(node)
    deployment.executable = CURRENT_RELEASE
    return process


def install_release(deployment, node, executable):
    deployment.kill_node(node, signal.SIGTERM)
    start_release(deployment, node, executable)
    deployment.wait_until_synchronized()
    status = deployment.wait_for_status(
        lambda status: status["can_fail_over"] and get_node_status(status, node)["synchronized"])
    assert get_node_status(status, node)["max_format_version"] == VERSION + (executable == NEXT_RELEASE)


def run_as_primary(deployment, node):
    """Lets `node` write commits and a checkpoint, which the others must store and apply."""
    deployment.run_command("switchover", f"--to={node}", "--timeout=60s")
    lsn = deployment.wait_for_commits(50)["commit_lsn"]
    deployment.run_command("checkpoint", "--consumer=ledger", f"--lsn={lsn}", "--timeout=60s")
    deployment.wait_for_commits(50)
    return lsn


def has_stored_bytes(deployment, node, pattern):
    return any(re.search(pattern, path.read_bytes())
               for path in deployment.get_data_directory(node).glob("segment-*"))


def test_upgrade_and_rollback_under_load_refuse_no_commit(deployment, file_url):
    bench = deployment.start_command("bench", "--rate=1000", "--duration=1h", "--connections=4",
                                     "--timeout=60s", "--json")
    deployment.wait_for_commits(1)
    for executable in NEXT_RELEASE, CURRENT_RELEASE:
        for node in NODES:
            install_release(deployment, node, executable)
            run_as_primary(deployment, node)
    for node in NODES:
        assert deployment.run_command("upgrade", "--timeout=60s") == f"format_version is already {VERSION}\n"
        install_release(deployment, node, NEXT_RELEASE)
    assert has_stored_bytes(deployment, "n1", b"next-field")
    assert not has_stored_bytes(deployment, "n1", NEXT_RECORD_PATTERN)

    assert f"from {VERSION} to {VERSION + 1}" in deployment.run_command("upgrade", "--timeout=60s")
    lsn = run_as_primary(deployment, "n1")
    assert has_stored_bytes(deployment, "n1", NEXT_RECORD_PATTERN)
    install_release(deployment, "n1", NEXT_RELEASE)
    assert f"already {VERSION + 1}" in deployment.run_command("upgrade", "--timeout=60s")
    status = deployment.wait_for_status(lambda status: status["writable"] and status["archived_lsn"] > lsn)
    assert status["format_version"] == VERSION + 1
    assert {entry["consumer"]: entry["lsn"] for entry in status["consumers"]}["ledger"] == lsn

    bench.terminate()
    report = json.loads(bench.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert bench.returncode == report["refused_count"] == report["unknown_count"] == 0
    assert report["verified_count"] == report["confirmed_count"] == report["offered_count"] > lsn
    assert deployment.start_process(NEXT_RELEASE, "verify", file_url).wait() == 0


def test_upgrade_needs_every_node_and_then_excludes_the_previous_release(deployment):
    deployment.append_records(["before"])
    for node in NODES:
        install_release(deployment, node, NEXT_RELEASE)
    deployment.run_command("node", "add", "--node=n4", f"--address=127.0.0.1:{deployment.base_port + 6}")
    assert "node=n4 is unreachable" in deployment.run_command("upgrade", "--timeout=60s", expected_status=1)
    deployment.wait_for_status(lambda status: len(status["nodes"]) == 4)
    deployment.run_command("node", "remove", "--node=n4", "--timeout=60s")
    assert "raised" in deployment.run_command("upgrade", "--timeout=60s")
    deployment.append_records(["after"])
    deployment.wait_for_status(lambda status: all(node["durable_lsn"] == 2 for node in status["nodes"]))

    deployment.kill_node("n3", signal.SIGTERM)
    directory = deployment.get_data_directory("n3")
    write_times = {path: path.stat().st_mtime_ns for path in directory.iterdir()}
    for output in (deployment.run_command("serve", "--node=n3", expected_status=1),
                   deployment.run_executable("verify", directory, expected_status=1).stderr):
        assert f"format_version={VERSION + 1}" in output and "damaged" not in output
    assert {path: path.stat().st_mtime_ns for path in directory.iterdir()} == write_times

    shutil.rmtree(directory)
    start_release(deployment, "n3", CURRENT_RELEASE)
    deployment.wait_for_status(lambda status: has_problem(status, "node=n3 has max_format_version"))
    deployment.append_records(["last"])
    install_release(deployment, "n3", NEXT_RELEASE)
    assert deployment.read_records("--node=n3", "--to=3") == ["before", "after", "last"]
