"""The archive on SeaweedFS, behind a proxy that injects faults, and on the test store."""

import os
import random
import re
import shutil

import pytest

from deployment import NODES, wait_until
from s3_proxy import TRANSIENT_FAULTS, create_random_selector, run_proxy
from s3_store import S3Store, create_fault_rule
from seaweedfs import ARCHIVE_URL, CLIENT_ENVIRONMENT, CREDENTIALS, ROTATED_CREDENTIALS


@pytest.fixture
def proxy(s3_url, monkeypatch):
    with run_proxy(os.environ["AWS_ENDPOINT_URL"]) as running_proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", running_proxy.endpoint)
        yield running_proxy


@pytest.fixture
def store(deployment, monkeypatch):
    store = S3Store(deployment)
    for name, value in (CLIENT_ENVIRONMENT | {"AWS_ENDPOINT_URL": store.endpoint}).items():
        monkeypatch.setenv(name, value)
    return store


def inject_faults(proxy, method, *faults):
    remaining_faults = iter(faults)
    proxy.fault_counts.clear()
    proxy.select_fault = lambda request: next(remaining_faults, None) if request.command == method else None


def test_transient_faults_are_retried_in_upload_verify_and_restore(deployment, s3_url, proxy):
    inject_faults(proxy, "PUT", "corrupt_request", "ConditionalRequestConflict", "drop_response")
    deployment.start_cluster(f"--set=archive_url={s3_url}")
    assert proxy.fault_counts["drop_response"] == 1

    inject_faults(proxy, "GET", "InternalError", "SlowDown", "RequestTimeout", "disconnect",
                  "truncate_response", "drop_request")
    assert deployment.get_status()["log_id"] in deployment.run_executable(
        "inspect", s3_url, "--allow-insecure-network").stdout
    assert proxy.fault_counts["drop_request"] == 1

    proxy.select_fault = create_random_selector(0.2)
    records = [f"{lsn:010}" * 10_000 for lsn in range(1, 31)]
    for index in range(0, len(records), 10):
        deployment.append_and_archive(*records[index:index + 10])
    for node in NODES:
        deployment.kill_node(node)
        shutil.rmtree(deployment.get_data_directory(node))
    assert "lsn=1 to lsn=30" in deployment.run_executable("verify", s3_url, "--allow-insecure-network").stdout
    deployment.run_command("restore", "--node=n1", "--set=log_name=restored")
    deployment.config_path.write_text('log_name = "restored"\n' + deployment.config_path.read_text())
    for node in NODES:
        deployment.start_node(node)
    assert deployment.read_records("--from=1") == records
    assert proxy.fault_counts.keys() >= set(TRANSIENT_FAULTS)


def test_quick_failures_beside_a_stalled_attempt_leave_time_for_more_attempts(deployment, s3_url, proxy):
    deployment.start_cluster(f"--set=archive_url={s3_url}")
    log_id = deployment.get_status()["log_id"]
    deployment.kill_nodes()
    inject_faults(proxy, "GET", "drop_response", "truncate_response", "InternalError", "drop_request")
    assert log_id in deployment.run_executable("inspect", s3_url, "--allow-insecure-network").stdout
    assert proxy.fault_counts["drop_request"] == 1


def test_data_object_that_is_corrupted_in_transit_is_sent_again(deployment, s3_url, proxy):
    deployment.start_cluster(f"--set=archive_url={s3_url}")
    entropy_bytes = 50_000  # Compression cannot make the object smaller.
    record = random.Random(1).randbytes(entropy_bytes).hex()
    faults = iter(["corrupt_request"])
    proxy.select_fault = lambda request: (
        next(faults, None) if int(request.headers.get("Content-Length", 0)) > entropy_bytes else None)
    deployment.append_and_archive(record)
    assert proxy.fault_counts["corrupt_request"] == 1
    assert "lsn=1 to lsn=1" in deployment.run_executable("verify", s3_url, "--allow-insecure-network").stdout


def test_upload_succeeds_if_all_responses_are_lost(deployment, s3_url, proxy):
    inject_faults(proxy, "PUT", "truncate_response", *["disconnect"] * 9)
    deployment.start_cluster(f"--set=archive_url={s3_url}")
    assert proxy.fault_counts["disconnect"] == 9
    deployment.append_and_archive("archived")


def test_retries_are_bounded_and_permanent_errors_have_none(deployment, s3_url, proxy):
    for error_code, expected_count in ("AccessDenied", 1), ("SlowDown", 10):
        inject_faults(proxy, "GET", *[error_code] * 100)
        result = deployment.run_executable("inspect", s3_url, "--allow-insecure-network", expected_status=1)
        assert error_code in result.stderr
        assert proxy.fault_counts == {error_code: expected_count}


def test_rotated_credentials_are_used_without_restart(deployment, s3_url, proxy):
    def write_credentials(credentials):
        path.write_text("[archive]\naws_access_key_id = {accessKey}\naws_secret_access_key = {secretKey}\n"
                        .format(**credentials))

    path = deployment.directory / "credentials"
    write_credentials(CREDENTIALS)
    deployment.start_cluster(f"--set=archive_url={s3_url}?credentials_file={path}&profile=archive")
    deployment.append_and_archive("before the rotation")
    path.unlink()
    deployment.append_and_archive("while the file is missing")

    proxy.select_fault = lambda request: (
        "ExpiredToken" if f"Credential={CREDENTIALS['accessKey']}/" in str(request.headers) else None)
    deployment.append_records(["after the expiry"])
    wait_until(lambda: "cannot use credentials_file" in str(deployment.get_status()["problems"]))
    write_credentials(ROTATED_CREDENTIALS)
    deployment.append_and_archive("after the rotation")
    assert deployment.get_status()["archived_lsn"] == 4


def test_relative_credentials_file_starts_at_the_directory_of_the_configuration(deployment, store):
    deployment.config_path.parent.mkdir(parents=True, exist_ok=True)
    deployment.config_path.with_name("s3-credentials").write_text(
        "[default]\naws_access_key_id = {accessKey}\naws_secret_access_key = {secretKey}\n"
        .format(**CREDENTIALS))
    deployment.start_cluster(f"--set=archive_url={ARCHIVE_URL}?credentials_file=s3-credentials")
    deployment.append_and_archive("archived")
    assert "ends at lsn=1" in deployment.run_command("restore", "--node=n1", "--dry-run")


def test_status_500_for_every_attempt_identifies_an_unreadable_object(deployment, store):
    deployment.start_cluster(f"--set=archive_url={ARCHIVE_URL}")
    deployment.append_and_archive("archived")
    deployment.kill_nodes()
    data_prefix = next(key.split("/data/")[0] for key in store.list_keys() if "/data/" in key) + "/data/"
    rule = create_fault_rule(["InternalError"], f"GET /archive/{data_prefix}", 1)
    store.update_settings(fault_rules=[rule])
    result = deployment.run_executable("verify", ARCHIVE_URL, "--allow-insecure-network", expected_status=1)
    assert "cannot read an archive object" in result.stderr and "loss" not in result.stderr


def test_error_has_the_message_of_the_server_without_the_session_token(deployment, store, monkeypatch):
    monkeypatch.setenv("AWS_SESSION_TOKEN", "hunter2")
    store.update_settings(fault_rules=[create_fault_rule(["AccessDenied"], "GET /")])
    result = deployment.run_executable("inspect", ARCHIVE_URL, "--allow-insecure-network", expected_status=1)
    assert "The test store rejects the request with token [REDACTED]." in result.stderr


@pytest.mark.parametrize("header", ["content-md5", "x-amz-checksum-crc32c"])
def test_archives_to_a_bucket_that_requires_one_checksum_header(deployment, store, header):
    store.update_settings(checksum_headers=[header])
    deployment.start_cluster(f"--set=archive_url={ARCHIVE_URL}")
    deployment.append_and_archive("archived")


def test_archiving_continues_and_reads_name_the_keys_if_objects_are_in_cold_storage(deployment, store):
    deployment.start_cluster(f"--set=archive_url={ARCHIVE_URL}")
    deployment.append_and_archive("cold")
    cold_keys = store.list_keys()
    store.move_to_cold_storage(cold_keys)
    for node in NODES:
        deployment.kill_node(node)
        deployment.start_node(node)
    # Exceeds log_budget, so the last commits need segments that the archive has released.
    deployment.append_and_archive(*["x" * 1_000_000] * 300)
    status = deployment.wait_for_status(lambda status: "archiv" not in str(status["problems"]))
    assert status["first_lsn"] > 2
    assert deployment.read_records("--from=2", "--to=2") == ["x" * 1_000_000]

    error = deployment.run_executable("read", f"--config={deployment.config_path}", "--from=1", "--to=1",
                                      "--timeout=3s", expected_status=None).stderr
    named_keys = set(re.findall(r"key=([\w./-]+)", error))
    assert "cold storage" in error and any("/data/" in key for key in named_keys), error
    store.move_to_cold_storage(set(cold_keys) - named_keys)
    assert deployment.read_records("--from=1", "--to=1") == ["cold"]
