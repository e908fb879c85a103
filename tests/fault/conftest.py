import json
import subprocess
from contextlib import contextmanager

import pytest

from deployment import BUILD_DIRECTORY, TIMEOUT_SECONDS
from node_faults import REFERENCE_PROFILE

RECORDER = BUILD_DIRECTORY / "bin/rwal-promises"


@pytest.fixture
def run_checked_load(deployment):
    """Returns a context manager that starts a cluster, and loads it during the block.

    It records each call, each outcome and a reader on each node. After the block, commits must continue and
    the history must satisfy every rule of docs/guarantees.md.
    """
    @contextmanager
    def run_load(*cluster_options, rate=2000):
        deployment.start_cluster(*REFERENCE_PROFILE, *cluster_options)
        history_option = f"--history={deployment.directory}/history"
        recorder = deployment.start_process(
            RECORDER, "record", f"--config={deployment.config_path}", history_option, "--timeout=60s",
            f"--rate={rate}", f"--burst-rate={2 * rate}",
            *(f"--node={entry['node']}" for entry in deployment.get_status()["nodes"]))
        deployment.wait_for_commits(200)
        yield
        deployment.wait_until_synchronized()
        deployment.wait_for_commits(200)
        recorder.terminate()
        assert recorder.wait(TIMEOUT_SECONDS) == 0
        # The tolerance allows for a machine that runs other tests.
        command = [RECORDER, "check", history_option, "--timeout-tolerance=5s"]
        command += ["--archive" for option in cluster_options if "archive_url" in option]
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
        assert report["violations"] == []
        assert report["counts"]["confirmed"] > 0 and report["counts"]["read_commits"] > 0

    return run_load
