"""Upgrades to rwal-next, which has one more field, control record and format_version."""

import re

import pytest

import rolling_upgrade
from deployment import BUILD_DIRECTORY, NODES
from rolling_upgrade import install_release

VERSION = 4
NEXT_EXECUTABLE = BUILD_DIRECTORY / "bin/rwal-next"
CURRENT_RELEASE = BUILD_DIRECTORY / "bin/rwal", VERSION
NEXT_RELEASE = NEXT_EXECUTABLE, VERSION + 1
# The tag of the new control record, its size, and the tag of the new field.
NEXT_RECORD_PATTERN = rb"(?s)\xfa\x7f.\xfa\x7f\x0anext-field"


@pytest.fixture(autouse=True)
def cluster(deployment, file_url):
    deployment.start_cluster("--tls", f"--set=archive_url={file_url}")
    deployment.wait_until_synchronized()


def has_stored_bytes(deployment, node, pattern):
    return any(re.search(pattern, path.read_bytes())
               for path in deployment.get_data_directory(node).glob("segment-*"))


def test_upgrade_and_rollback_under_load_refuse_no_commit(deployment, file_url):
    bench = rolling_upgrade.start_bench(deployment)
    rolling_upgrade.upgrade_and_roll_back(deployment, CURRENT_RELEASE, NEXT_RELEASE)
    rolling_upgrade.install_on_all_nodes(deployment, NEXT_RELEASE, VERSION)
    assert has_stored_bytes(deployment, "n1", b"next-field")
    assert not has_stored_bytes(deployment, "n1", NEXT_RECORD_PATTERN)

    lsn = rolling_upgrade.raise_format_version(deployment, NEXT_RELEASE)
    assert has_stored_bytes(deployment, "n1", NEXT_RECORD_PATTERN)
    assert rolling_upgrade.stop_bench(bench) > lsn
    deployment.run_program(NEXT_EXECUTABLE, "verify", file_url)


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

    rolling_upgrade.assert_release_is_excluded(deployment, CURRENT_RELEASE)
    deployment.append_records(["last"])
    install_release(deployment, "n3", NEXT_RELEASE)
    assert deployment.read_records("--node=n3", "--to=3") == ["before", "after", "last"]
