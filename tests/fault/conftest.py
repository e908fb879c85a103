import pickle
import select
import subprocess
import sys
from contextlib import contextmanager

import pytest

import history_recorder
from client_history import Read, Submission
from deployment import TIMEOUT_SECONDS
from history_checker import HistoryChecker
from node_faults import REFERENCE_PROFILE
from rwal import Confirmed


def start_recorder(deployment, role, rate):
    return deployment.start_process(
        "env", "PYTHONHASHSEED=0", f"PYTHONPATH={':'.join(sys.path)}", sys.executable,
        history_recorder.__file__, deployment.config_path, role, str(rate),
        stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def wait_for_first_read(recorder):
    assert select.select([recorder.stdout], [], [], TIMEOUT_SECONDS)[0], f"no commit was read: {recorder.args}"
    assert recorder.stdout.readline() == b"ready\n"


def stop_recorder(recorder):
    """Returns its events."""
    output, _ = recorder.communicate(timeout=TIMEOUT_SECONDS)
    assert recorder.returncode == 0
    return pickle.loads(output)


@pytest.fixture
def run_checked_load(deployment):
    """Returns a context manager that starts a cluster, and loads it during the block.

    It records each call, each outcome and a reader on each node. After the block, commits must continue and
    the history must satisfy the rules of docs/guarantees.md.
    """
    @contextmanager
    def run_load(*cluster_options, rate=2000):
        deployment.start_cluster(*REFERENCE_PROFILE, *cluster_options)
        nodes = [entry["node"] for entry in deployment.get_status()["nodes"]]
        # The writers stop first, so that each reader reaches the final end of the log.
        recorders = [start_recorder(deployment, role, rate) for role in ("writers", *nodes, "consumer")]
        for recorder in recorders[1:]:
            wait_for_first_read(recorder)
        deployment.wait_for_commits(200)
        yield
        deployment.wait_until_synchronized()
        deployment.wait_for_commits(200)
        events = [event for recorder in recorders for event in stop_recorder(recorder)]
        has_archive = any("archive_url" in option for option in cluster_options)
        assert HistoryChecker(events, has_archive).list_violations()[:10] == []
        assert any(isinstance(event, Submission) and isinstance(event.outcome, Confirmed) for event in events)
        assert any(isinstance(event, Read) for event in events)

    return run_load
