"""The archive on an S3 store that injects faults."""

import shutil

import pytest

from deployment import NODES, wait_until
from s3_store import TRANSIENT_FAULTS, S3Store, create_fault_rule
from seaweedfs import ARCHIVE_URL, CLIENT_ENVIRONMENT, CREDENTIALS, ROTATED_CREDENTIALS


@pytest.fixture
def store(deployment, monkeypatch):
    store = S3Store(deployment)
    for name, value in (CLIENT_ENVIRONMENT | {"AWS_ENDPOINT_URL": store.endpoint}).items():
        monkeypatch.setenv(name, value)
    return store


def append_and_archive(deployment, records):
    deployment.append_records(records)
    deployment.wait_for_status(lambda status: status["archived_lsn"] == status["commit_lsn"] > 0)


def inject_faults(store, method, *faults):
    store.update_settings(fault_rules=[create_fault_rule(faults, f"{method} /")])


def test_transient_faults_are_retried_in_upload_verify_and_restore(deployment, store):
    inject_faults(store, "PUT", "corrupt_request", "ConditionalRequestConflict", "drop_response")
    deployment.start_cluster(f"--set=archive_url={ARCHIVE_URL}")
    assert store.get_fault_counts()["drop_response"] == 1

    inject_faults(store, "GET", "InternalError", "SlowDown", "RequestTimeout", "disconnect",
                  "truncate_response", "drop_request")
    assert deployment.get_status()["log_id"] in deployment.run_executable(
        "inspect", ARCHIVE_URL, "--allow-insecure-network").stdout
    assert store.get_fault_counts()["drop_request"] == 1

    store.update_settings(fault_rules=[create_fault_rule(TRANSIENT_FAULTS, probability=0.2)])
    records = [f"{lsn:010}" * 10_000 for lsn in range(1, 31)]
    for index in range(0, len(records), 10):
        append_and_archive(deployment, records[index:index + 10])
    for node in NODES:
        deployment.kill_node(node)
        shutil.rmtree(deployment.get_data_directory(node))
    assert "lsn=1 to lsn=30" in deployment.run_executable(
        "verify", ARCHIVE_URL, "--allow-insecure-network").stdout
    deployment.run_command("restore", "--node=n1", "--set=log_name=restored")
    deployment.config_path.write_text('log_name = "restored"\n' + deployment.config_path.read_text())
    for node in NODES:
        deployment.start_node(node)
    assert deployment.read_records("--from=1") == records
    assert store.get_fault_counts().keys() >= set(TRANSIENT_FAULTS)


def test_upload_succeeds_if_all_responses_are_lost(deployment, store):
    inject_faults(store, "PUT", "truncate_response", *["disconnect"] * 9)
    deployment.start_cluster(f"--set=archive_url={ARCHIVE_URL}")
    assert store.get_fault_counts()["disconnect"] == 9
    append_and_archive(deployment, ["archived"])


def test_retries_are_bounded_and_permanent_errors_have_none(deployment, store):
    for error_code, expected_count in ("AccessDenied", 1), ("SlowDown", 10):
        inject_faults(store, "GET", *[error_code] * 100)
        result = deployment.run_executable(
            "inspect", ARCHIVE_URL, "--allow-insecure-network", expected_status=1)
        assert error_code in result.stderr
        assert store.get_fault_counts() == {error_code: expected_count}


def test_rotated_credentials_are_used_without_restart(deployment, store):
    def write_credentials(credentials):
        path.write_text("[archive]\naws_access_key_id = {accessKey}\naws_secret_access_key = {secretKey}\n"
                        .format(**credentials))

    path = deployment.directory / "credentials"
    write_credentials(CREDENTIALS)
    deployment.start_cluster(f"--set=archive_url={ARCHIVE_URL}?credentials_file={path}&profile=archive")
    append_and_archive(deployment, ["before the rotation"])
    path.unlink()
    append_and_archive(deployment, ["while the file is missing"])

    store.update_settings(
        fault_rules=[create_fault_rule(["ExpiredToken"], f"Credential={CREDENTIALS['accessKey']}/", 1)])
    deployment.append_records(["after the expiry"])
    wait_until(lambda: "cannot use credentials_file" in str(deployment.get_status()["problems"]))
    write_credentials(ROTATED_CREDENTIALS)
    append_and_archive(deployment, ["after the rotation"])
    assert deployment.get_status()["archived_lsn"] == 4


def test_error_has_the_message_of_the_server_without_the_session_token(deployment, store, monkeypatch):
    monkeypatch.setenv("AWS_SESSION_TOKEN", "hunter2")
    inject_faults(store, "GET", "AccessDenied")
    result = deployment.run_executable("inspect", ARCHIVE_URL, "--allow-insecure-network", expected_status=1)
    assert "The test store rejects the request with token [REDACTED]." in result.stderr


@pytest.mark.parametrize("header", ["content-md5", "x-amz-checksum-crc32c"])
def test_archives_to_a_bucket_that_requires_one_checksum_header(deployment, store, header):
    store.update_settings(checksum_headers=[header])
    deployment.start_cluster(f"--set=archive_url={ARCHIVE_URL}")
    append_and_archive(deployment, ["archived"])
