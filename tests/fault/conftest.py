import json
import pickle
import subprocess
import sys
from contextlib import contextmanager

import pytest

import history_recorder
from client_history import Read, Submission
from deployment import TIMEOUT_SECONDS, wait_until
from history_checker import TIMEOUT_TOLERANCE_SECONDS, HistoryChecker
from node_faults import REFERENCE_PROFILE
from rwal import Confirmed
from write_recorder import COMMITS_PER_SECOND

BENCH_TIMEOUT_SECONDS = 3


def start_recorder(deployment, role, rate):
    return deployment.start_process(
        "env", "PYTHONHASHSEED=0", f"PYTHONPATH={':'.join(sys.path)}", sys.executable,
        history_recorder.__file__, deployment.config_path, role, str(rate),
        stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def stop_recorder(recorder):
    """Returns its events."""
    output, _ = recorder.communicate(timeout=TIMEOUT_SECONDS)
    assert recorder.returncode == 0
    return pickle.loads(output)


def start_bench(deployment, rate):
    bench = deployment.start_command(
        "bench", "--json", "--duration=1h", "--connections=8", "--checkpoint-interval=0s", f"--rate={rate}",
        f"--burst-rate={2 * rate}", "--burst-duration=500ms", "--burst-interval=10s",
        f"--timeout={BENCH_TIMEOUT_SECONDS}s")
    wait_until(lambda: "bench-" in deployment.run_command("consumer", "list", "--timeout=60s"))
    return bench


def stop_bench(bench):
    """Returns the number of its commits in the log."""
    bench.terminate()
    output, _ = bench.communicate(timeout=TIMEOUT_SECONDS)
    assert bench.returncode == 0
    report = json.loads(output)
    assert report["resolved"]["unknown_count"] == 0
    assert report["max_outcome_latency_ms"] / 1000 <= BENCH_TIMEOUT_SECONDS + TIMEOUT_TOLERANCE_SECONDS
    return report["verified_count"]


@pytest.fixture
def run_checked_load(deployment):
    """Returns a context manager that starts a cluster, and loads it during the block.

    It records each call, each outcome and a reader on each node. `rwal bench` adds the part of `rate` above
    COMMITS_PER_SECOND, and verifies its own commits. After the block, commits must continue and the history
    must satisfy the rules of docs/guarantees.md.
    """
    @contextmanager
    def run_load(*cluster_options, rate=COMMITS_PER_SECOND):
        deployment.start_cluster(*REFERENCE_PROFILE, *cluster_options)
        nodes = [entry["node"] for entry in deployment.get_status()["nodes"]]
        # The writers stop first, so that each reader reaches the final end of the log.
        recorders = [start_recorder(deployment, role, rate) for role in ("writers", *nodes, "consumer")]
        # Only commits without `rwal bench` show that the recorded writers run.
        deployment.wait_for_commits(200)
        bench = start_bench(deployment, rate - COMMITS_PER_SECOND) if rate > COMMITS_PER_SECOND else None
        if bench:
            deployment.wait_for_commits(200)
        yield
        deployment.wait_until_synchronized()
        deployment.wait_for_commits(200)
        bench_commit_count = 0
        if bench:
            bench_commit_count = stop_bench(bench)
            deployment.wait_for_commits(200)
        events = [event for recorder in recorders for event in stop_recorder(recorder)]
        has_archive = any("archive_url" in option for option in cluster_options)
        assert HistoryChecker(events, has_archive, bench_commit_count).list_violations()[:10] == []
        assert any(isinstance(event, Submission) and isinstance(event.outcome, Confirmed) for event in events)
        assert any(isinstance(event, Read) for event in events)

    return run_load
