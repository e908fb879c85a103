"""Readers of the Python binding that are idle during a failover."""

import pytest

import rwal
from deployment import NODES, TIMEOUT_SECONDS
from node_faults import kill_process, pause_process, wipe_disk


def assert_next_commit(reader, lsn):
    commits = reader.read_commits(TIMEOUT_SECONDS)
    assert [(commit.lsn, commit.records) for commit in commits] == [(lsn, [b"payout %d" % lsn])]


@pytest.mark.parametrize("inject_fault", [kill_process, pause_process, wipe_disk])
def test_open_readers_continue_without_a_gap_after_each_failover(deployment, inject_fault):
    deployment.start_cluster()
    with rwal.Client.connect(rwal.ClientOptions(config_path=deployment.config_path)) as client:
        readers = {node: client.open_reader(1, node=node) for node in ("", *NODES)}
        for lsn in 1, 2, 3:
            primary = deployment.wait_until_synchronized()["primary"]
            with inject_fault(deployment, primary):
                deployment.append_records([f"payout {lsn}"])
                for node in readers.keys() - {primary}:
                    assert_next_commit(readers[node], lsn)
            assert_next_commit(readers[primary], lsn)
