"""`rwal recover`, `rwal restore` and `rwal reinstate` can be repeated after a failure at any write."""

import itertools
import shutil

import pytest

from deployment import NODES
from etcd_control import delete_record
from s3_proxy import run_proxy
from s3_store import S3Store
from seaweedfs import ARCHIVE_URL, CLIENT_ENVIRONMENT
from test_one_history import list_restored_site, start_nodes
from test_recover import flip_bit, kill_synchronized_nodes


class WriteFault:
    """Fails all requests to etcd and the store from one write on. That write may still be applied."""

    def __init__(self, write_index, is_applied):
        self.remaining_count = write_index
        self.is_applied = is_applied

    def __call__(self, request):
        if self.remaining_count < 0:
            return "AccessDenied"
        self.remaining_count -= request.command == "PUT" or request.path.endswith("/txn")
        if self.remaining_count >= 0:
            return None
        return "truncate_response" if self.is_applied else "AccessDenied"


@pytest.fixture
def fail_each_write(deployment, monkeypatch):
    """Archives three commits. Returns a generator that repeats a command, and yields after each failure."""
    store = S3Store(deployment)
    etcd_endpoint = deployment.list_etcd_endpoints()[0]
    with run_proxy(store.endpoint) as store_proxy, run_proxy(etcd_endpoint) as etcd_proxy:
        for name, value in (CLIENT_ENVIRONMENT | {"AWS_ENDPOINT_URL": store_proxy.endpoint}).items():
            monkeypatch.setenv(name, value)
        deployment.start_cluster(f"--set=archive_url={ARCHIVE_URL}")
        deployment.append_and_archive("first", "second", "third")
        kill_synchronized_nodes(deployment)

        def repeat_command(*arguments):
            for index in itertools.count():
                fault = store_proxy.select_fault = etcd_proxy.select_fault = WriteFault(*divmod(index, 2))
                result = deployment.run_executable(
                    *arguments, f"--config={deployment.config_path}",
                    f"--set=etcd.endpoints={etcd_proxy.endpoint}", expected_status=None)
                store_proxy.select_fault = lambda _request: None
                if result.returncode == 0:
                    assert index >= 6
                    return
                assert fault.remaining_count < 0, result.stderr
                yield result

        yield repeat_command


def check_continued_log(deployment, expected_records):
    for node in NODES[1:]:
        shutil.rmtree(deployment.get_data_directory(node))
    start_nodes(deployment)
    deployment.append_records(["new"])
    assert deployment.read_records() == [*expected_records, "new"]
    assert deployment.get_status()["log_id"] in deployment.run_command("restore", "--node=n1", "--dry-run")


def test_failed_restore_to_an_lsn_hides_no_history_and_can_be_repeated(deployment, fail_each_write):
    delete_record(deployment)
    shutil.rmtree(deployment.get_data_directory("n1"))
    for _ in fail_each_write("restore", "--node=n1", "--to-lsn=2"):
        assert "ends at lsn=3" in deployment.run_command("restore", "--node=n1", "--dry-run")
    check_continued_log(deployment, ["first", "second"])


@pytest.mark.parametrize("has_record", [True, False])
def test_failed_recovery_can_be_repeated(deployment, fail_each_write, has_record):
    if not has_record:
        delete_record(deployment)
    for result in fail_each_write("recover", "--node=n1", "--accept-loss-after=3", "--keep-unverified"):
        assert "lost: every commit that" not in result.stdout
    check_continued_log(deployment, ["first", "second", "third"])


def test_repeated_reinstate_marks_the_restored_log_in_the_archive(deployment, fail_each_write):
    deployment.run_command("restore", "--node=n1", *list_restored_site(deployment))
    # Ends after the first write to the store has been refused.
    assert len(list(itertools.islice(fail_each_write("reinstate"), 3))) == 3
    deployment.run_command("reinstate")
    assert "ends at lsn=3" in deployment.run_command("restore", "--node=n1", "--dry-run")


def test_fork_mark_and_damaged_last_object_block_neither_recovery_nor_earlier_restore(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    log_id = deployment.get_status()["log_id"]
    token = deployment.run_command("archive", "digest").strip()
    kill_synchronized_nodes(deployment, ["n1"])
    deployment.append_and_archive("second")
    deployment.kill_nodes(NODES[1:])
    directory = deployment.directory / "archive" / log_id
    flip_bit(max(directory.glob("data/**/*.lsn-*")), -20)
    (directory / "forks").mkdir()
    (directory / "forks" / f"{1:020}").touch()
    deployment.run_command("recover", "--node=n1", "--accept-loss-after=1", "--keep-unverified")
    assert "continues at lsn=2" in deployment.run_command(
        "restore", "--node=n1", f"--log-id={log_id}", f"--digest={token}", "--to-lsn=1",
        *list_restored_site(deployment))
