import gc
import subprocess
import sys
from contextlib import contextmanager

import pytest

import read_recorder
from client_history import Submission, parse_events
from deployment import BUILD_DIRECTORY, TIMEOUT_SECONDS, wait_until
from history_checker import HistoryChecker
from node_faults import REFERENCE_PROFILE

WRITE_RECORDER = [BUILD_DIRECTORY / "bin/rwal-write-recorder"]
READ_RECORDER = ["env", f"PYTHONPATH={':'.join(sys.path)}", sys.executable, read_recorder.__file__]

# With the default threshold, collections take most of the time to parse a history.
gc.set_threshold(1_000_000)


class Recorder:
    def __init__(self, deployment, command, *arguments):
        self._history_path = deployment.directory / f"history-{arguments[0]}"
        with self._history_path.open("w") as history_file:
            self._process = deployment.start_process(*command, deployment.config_path, *arguments,
                                                     stdin=subprocess.PIPE, stdout=history_file)

    def has_read_commit(self):
        return '["Read"' in self._history_path.read_text()

    def request_stop(self):
        self._process.stdin.close()

    def wait_for_history(self):
        assert self._process.wait(TIMEOUT_SECONDS) == 0
        return self._history_path.read_text()


@pytest.fixture
def run_checked_load(deployment):
    """Returns a context manager that starts a cluster, and loads it during the block.

    It records each call, each outcome and a reader on each node. After the block, commits must continue and
    the history must satisfy the rules of docs/guarantees.md.
    """
    @contextmanager
    def run_load(*cluster_options, rate=2000, burst_writer_count=0):
        deployment.start_cluster(*REFERENCE_PROFILE, *cluster_options)
        nodes = [entry["node"] for entry in deployment.get_status()["nodes"]]
        readers = [Recorder(deployment, READ_RECORDER, role) for role in (*nodes, "consumer")]
        writers = Recorder(deployment, WRITE_RECORDER, str(rate), str(burst_writer_count))
        for reader in readers:
            wait_until(reader.has_read_commit)
        deployment.wait_for_commits(200)
        yield
        deployment.wait_until_synchronized()
        deployment.wait_for_commits(200)
        # The writers stop first, so that each reader reaches the final end of the log.
        writers.request_stop()
        write_history = writers.wait_for_history()
        for reader in readers:
            reader.request_stop()
        events = parse_events(write_history)
        for reader in readers:
            events += parse_events(reader.wait_for_history())
        has_archive = any("archive_url" in option for option in cluster_options)
        assert HistoryChecker(events, has_archive).list_violations()[:10] == []
        assert any(isinstance(event, Submission) and isinstance(event.outcome, int) for event in events)

    return run_load
