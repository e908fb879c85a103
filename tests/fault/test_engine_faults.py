"""Runs two instances of each example engine on one log, through random faults and a restore."""

import random
import struct

import pytest

import node_faults
from deployment import format_commit_line
from engine_faults import check_restore, create_engine_pairs, inject_random_faults
from engine_instances import ROCKSDB, check_rocksdb, run_engine_command, start_rocksdb


def test_acknowledged_transactions_survive_faults_and_restore_is_explicit(deployment, file_url):
    deployment.start_cluster(*node_faults.REFERENCE_PROFILE, f"--set=archive_url={file_url}")
    pairs = create_engine_pairs(deployment)
    inject_random_faults(deployment, pairs, random.Random(1), fault_count=6)
    for pair in pairs:
        pair.stop_and_check()
    check_restore(deployment, pairs)


def test_rocksdb_check_fails_for_lost_or_refused_transaction(deployment):
    deployment.start_cluster()
    instance = start_rocksdb(deployment, "a")
    instance.wait_for_results()
    instance.stop_load()
    check_rocksdb(deployment, "a")
    applied_id = instance.acknowledgment_path.read_text().split()[0]
    for line in "7 confirmed\n", f"{applied_id} overloaded\n":
        (deployment.directory / "wrong.results").write_text(line)
        with pytest.raises(AssertionError, match="wrong.results"):
            check_rocksdb(deployment, "a")


@pytest.mark.parametrize("invalid_operation", ["\x05\x07\x01k\x01v", "\x0f\x01z\x01a"],
                         ids=["unknown_column_family", "reversed_range"])
def test_rocksdb_stores_no_part_of_invalid_batch(deployment, invalid_operation):
    deployment.start_cluster()
    batch = struct.pack("<QI", 0, 2).decode() + "\x01\x07PARTIAL\x01v" + invalid_operation
    deployment.run_command("append", "--timeout=60s", input_text=format_commit_line("rocksdb/1", batch))
    result = run_engine_command(deployment, ROCKSDB, "list", "--timeout=30s", "--directory=a", "--instance=a")
    assert not any(b"PARTIAL" in path.read_bytes() for path in deployment.directory.glob("a/*.sst"))
    assert result.returncode != 0 and "invalid WriteBatch" in result.stderr
