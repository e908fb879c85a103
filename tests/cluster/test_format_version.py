"""The format_version at which a log starts."""

import shutil

from deployment import NODES
from etcd_control import read_record, write_record


def test_new_log_has_newest_format_before_its_first_commit(deployment):
    deployment.start_cluster()
    status = deployment.wait_for_status(lambda status: status["writable"])
    assert (status["format_version"], status["commit_lsn"]) == (4, 0)


def test_dev_creates_log_of_earlier_format(deployment):
    result = deployment.run_executable("dev", "--directory=cluster", "--format-version=1", expected_status=2)
    assert "--format-version=1, expected 2 to 4" in result.stderr
    deployment.start_cluster("--format-version=2")
    assert deployment.run_command("upgrade", "--timeout=60s") == "raised format_version from 2 to 4\n"


def test_empty_log_of_release_0_2_keeps_its_format(deployment):
    deployment.start_cluster()
    for node in NODES:
        deployment.kill_node(node)
        shutil.rmtree(deployment.get_data_directory(node))
    write_record(deployment, {"version": 1, "write_id": "1", "log_id": read_record(deployment)["log_id"],
                              "reserved_epoch": 0, "active": None})
    for node in NODES:
        deployment.start_node(node)
    deployment.append_records(["first"])
    assert deployment.wait_for_status(lambda status: status["writable"])["format_version"] == 2
