"""`rwal restore` while the old nodes, or another restore, change the archive."""

import shutil
import threading

import pytest

from deployment import NODES, TIMEOUT_SECONDS, wait_until
from etcd_control import delete_record, read_record, write_record
from s3_proxy import run_proxy
from s3_store import S3Store
from seaweedfs import ARCHIVE_URL, CLIENT_ENVIRONMENT
from test_one_history import list_restored_site, start_nodes


@pytest.fixture
def store(deployment, monkeypatch):
    store = S3Store(deployment)
    for name, value in (CLIENT_ENVIRONMENT | {"AWS_ENDPOINT_URL": store.endpoint}).items():
        monkeypatch.setenv(name, value)
    deployment.start_cluster(f"--set=archive_url={ARCHIVE_URL}")
    deployment.append_and_archive("first")
    return store


def destroy_site(deployment):
    deployment.kill_nodes()
    delete_record(deployment)
    for node in NODES:
        shutil.rmtree(deployment.get_data_directory(node))


def start_restore(deployment, proxy, node, *options):
    return deployment.start_process(
        deployment.executable, "restore", f"--config={deployment.config_path}", f"--node={node}",
        "--verify-from=1", f"--set=archive_url={ARCHIVE_URL}?endpoint={proxy.endpoint}", *options)


class RequestBarrier:
    """Holds the first request for which `is_selected` is true, and all later ones, until the block ends."""

    def __init__(self, proxy, is_selected):
        self.is_selected = is_selected
        self.reached, self.released = threading.Event(), threading.Event()
        proxy.select_fault = self.hold_request

    def hold_request(self, request):
        if self.reached.is_set() or self.is_selected(request):
            self.reached.set()
            self.released.wait(TIMEOUT_SECONDS)

    def __enter__(self):
        wait_until(self.reached.is_set)

    def __exit__(self, *exception):
        self.released.set()


def hold_verification(deployment, store, proxy):
    """Only the verification reads the object with lsn=1, once a later one exists."""
    first_key = min(key for key in store.list_keys() if f".lsn-{1:020}-{1:020}." in key)
    deployment.append_and_archive("second")
    return RequestBarrier(proxy, lambda request: request.path.endswith(first_key))


def check_restored_log(deployment, expected_records):
    start_nodes(deployment)
    deployment.append_records(["new"])
    assert deployment.read_records() == [*expected_records, "new"]
    deployment.wait_until_synchronized()
    assert deployment.get_status()["log_id"] in deployment.run_command("restore", "--node=n1", "--dry-run")


def test_restore_fails_if_commits_are_archived_during_its_verification(deployment, store):
    with run_proxy(store.endpoint) as proxy:
        barrier = hold_verification(deployment, store, proxy)
        restore = start_restore(deployment, proxy, "n1", "--set=log_name=restored")
        with barrier:
            deployment.append_and_archive("third")
            destroy_site(deployment)
        assert restore.wait(TIMEOUT_SECONDS) == 1
    assert "continues at lsn=4" in deployment.run_command("restore", "--node=n1")


def test_restore_does_not_end_a_log_that_was_restored_during_its_verification(deployment, store):
    with run_proxy(store.endpoint) as proxy:
        barrier = hold_verification(deployment, store, proxy)
        destroy_site(deployment)
        restore = start_restore(deployment, proxy, "n3")
        with barrier:
            deployment.run_command("restore", "--node=n1")
        assert restore.wait(TIMEOUT_SECONDS) == 1
    check_restored_log(deployment, ["first", "second"])


def test_overtaken_restore_withdraws_its_marks(deployment, store):
    destroy_site(deployment)
    paths = [""]

    def follows_marker(request):
        paths.append(request.path if request.command == "PUT" else "")
        return any("/markers/" in path for path in paths[:-1])

    with run_proxy(store.endpoint) as first_proxy, run_proxy(store.endpoint) as second_proxy:
        first_barrier = RequestBarrier(first_proxy, follows_marker)
        second_barrier = RequestBarrier(second_proxy, lambda request: request.command == "PUT")
        first = start_restore(deployment, first_proxy, "n1")
        with first_barrier:
            second = start_restore(deployment, second_proxy, "n3")
            with second_barrier:
                first_barrier.released.set()
                assert first.wait(TIMEOUT_SECONDS) == 0
        assert second.wait(TIMEOUT_SECONDS) == 1
    check_restored_log(deployment, ["first"])


def test_restore_fails_if_another_log_name_was_restored_during_its_verification(deployment, store):
    with run_proxy(store.endpoint) as proxy:
        barrier = hold_verification(deployment, store, proxy)
        destroy_site(deployment)
        restore = start_restore(deployment, proxy, "n3", "--set=log_name=other")
        with barrier:
            deployment.run_command("restore", "--node=n1")
        assert restore.wait(TIMEOUT_SECONDS) == 1
    check_restored_log(deployment, ["first", "second"])


@pytest.mark.parametrize("held_directory", ["supersessions", "markers"])
def test_only_one_of_two_overlapping_restores_with_different_log_names_succeeds(deployment, store,
                                                                                held_directory):
    destroy_site(deployment)
    with run_proxy(store.endpoint) as proxy:
        barrier = RequestBarrier(
            proxy, lambda request: request.command == "PUT" and f"/{held_directory}/" in request.path)
        restore = start_restore(deployment, proxy, "n3", "--set=log_name=other")
        with barrier:
            deployment.run_command("restore", "--node=n1")
        assert restore.wait(TIMEOUT_SECONDS) == 1
    shutil.rmtree(deployment.get_data_directory("n3"))
    check_restored_log(deployment, ["first"])


def test_restore_fails_if_the_old_nodes_start_before_the_archive_has_the_mark(deployment, store):
    deployment.kill_nodes()
    # The old nodes have their own etcd, which the restore cannot mark.
    record = read_record(deployment)
    delete_record(deployment)
    with run_proxy(store.endpoint) as proxy:
        barrier = RequestBarrier(proxy, lambda request: "/supersessions/" in request.path
                                 and request.command == "PUT")
        restore = start_restore(deployment, proxy, "n1", *list_restored_site(deployment))
        with barrier:
            write_record(deployment, record)
            start_nodes(deployment)
            deployment.append_records(["second"])
        assert restore.wait(TIMEOUT_SECONDS) == 1
    deployment.run_command("reinstate")
    assert deployment.read_records() == ["first", "second"]
