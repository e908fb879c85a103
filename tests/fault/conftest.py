from contextlib import contextmanager

import pytest

from deployment import TIMEOUT_SECONDS
from disk_usage import observe_disk_usage
from node_faults import REFERENCE_PROFILE
from recorder import Recorder


@pytest.fixture
def run_checked_load(deployment):
    """Returns a context manager that starts a cluster, and loads it during the block.

    It records each call, each outcome and a C++ and a Python reader on each node. After the block, commits
    must continue and the history must satisfy the rules of tests/README.md.
    """
    @contextmanager
    def run_load(*cluster_options, rate=2000, burst_writer_count=0):
        deployment.start_cluster(*REFERENCE_PROFILE, *cluster_options)
        recorder = Recorder(deployment, f"--rate={rate}", f"--burst-rate={2 * rate}",
                            f"--burst-writers={burst_writer_count}")
        with recorder.record_python_readers():
            deployment.wait_for_commits(200)
            with observe_disk_usage(deployment):
                yield
                deployment.wait_until_synchronized()
            deployment.wait_for_commits(200)
            recorder.stop_recording(TIMEOUT_SECONDS)
        has_archive = any("archive_url" in option for option in cluster_options)
        # The tolerance allows for a machine that runs other tests.
        report = recorder.check_history(has_archive, timeout_tolerance="5s")
        assert report["violations"] == [], str(report["violations"])
        assert report["counts"]["confirmed"] > 0

    return run_load
