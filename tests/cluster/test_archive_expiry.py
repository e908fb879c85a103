"""The guards of `rwal archive expire`."""

import base64
import hashlib
import os
import re
import shutil
from datetime import UTC, datetime, timedelta

import rwal
from deployment import TIMEOUT_SECONDS
from seaweedfs import CREDENTIALS


def expire_history(deployment, *options, age_days=0, expected_status=0):
    cutoff = datetime.now(UTC) - timedelta(days=age_days)
    return deployment.run_command("archive", "expire", f"--before-time={cutoff.isoformat()}", *options,
                                  expected_status=expected_status)


def send_s3_request(deployment, method, path, *options, body=""):
    if body:
        checksum = base64.b64encode(hashlib.md5(body.encode()).digest()).decode()
        options = (*options, "--data-binary", body, "--header", f"Content-MD5: {checksum}",
                   "--header", "Content-Type: application/xml")
    return deployment.run_program(
        "curl", "--silent", "--fail-with-body", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3",
        "--user", ":".join(CREDENTIALS.values()), "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
        "--request", method, *options, f"{os.environ['AWS_ENDPOINT_URL']}/{path}").stdout


def test_cutoff_within_the_nodes_min_archive_retention_is_refused(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("payout")
    for age_days in (-175 * 365, 0, 29):
        assert "min_archive_retention=30d" in expire_history(deployment, age_days=age_days, expected_status=2)
    deployment.config_path.write_text('min_archive_retention = "0s"\n' + deployment.config_path.read_text())
    assert "min_archive_retention=30d" in expire_history(deployment, expected_status=2)
    assert expire_history(deployment, age_days=31) == "no history has expired\n"
    assert deployment.read_records(f"--archive={file_url}") == ["payout"]


def test_expiry_and_prune_refuse_a_previous_copy_of_the_store(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--set=min_archive_retention=0s")
    deployment.append_and_archive("first")
    previous_directory = deployment.directory / "previous"
    shutil.copytree(file_url.removeprefix("file://"), previous_directory,
                    ignore=shutil.ignore_patterns(".upload-*"))
    deployment.append_and_archive("second")
    option = f"--archive=file://{previous_directory}"
    assert "nothing was changed" in expire_history(deployment, option, expected_status=1)
    assert "nothing was changed" in deployment.run_command("archive", "prune", option, expected_status=1)
    assert deployment.read_records("--from=1") == ["first", "second"]


def test_read_succeeds_if_every_commit_has_expired(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--set=min_archive_retention=0s")
    deployment.append_and_archive("payout")
    assert "through lsn=1 has expired" in expire_history(deployment)
    for source in ([], [f"--archive={file_url}"]):
        assert deployment.read_records(*source) == []
        for end in ("--to=1", "--to-time=2200-01-01T00:00:00Z"):
            assert "trimmed" in deployment.run_command("read", *source, end, expected_status=1)
    options = rwal.ClientOptions(config_path=deployment.config_path)
    with rwal.Client.connect(options, TIMEOUT_SECONDS) as client, client.open_reader() as reader:
        assert not reader.read_commits(timeout=3)
        deployment.append_records(["bet"])
        assert [commit.lsn for commit in reader.read_commits(timeout=TIMEOUT_SECONDS)] == [2]
    assert deployment.read_records() == ["bet"]


def test_proof_from_a_time_after_an_expiry_needs_a_token_of_format_3(deployment, file_url):
    def read_with_new_token(start, expected_status):
        token = deployment.run_command("archive", "digest").strip()
        result = deployment.run_executable("read", f"--archive={file_url}", f"--digest={token}", start,
                                           expected_status=expected_status)
        assert "payout" in result.stdout
        return result.stderr

    deployment.start_cluster("--format-version=2", f"--set=archive_url={file_url}",
                             "--set=min_archive_retention=0s")
    deployment.append_and_archive("bet")
    assert "through lsn=1 has expired" in expire_history(deployment)
    from_time = f"--from-time={datetime.now(UTC).isoformat()}"
    deployment.append_and_archive("payout")
    assert "or start at lsn=2" in read_with_new_token(from_time, expected_status=1)
    read_with_new_token("--from=2", expected_status=0)
    deployment.run_command("upgrade", "--timeout=60s")
    # The record of the first upload has the time table, and the second upload archives that record.
    for record in ("deposit", "bet"):
        deployment.append_and_archive(record)
    read_with_new_token(from_time, expected_status=0)


def test_expiry_deletes_all_versions_and_ends_before_a_locked_object(deployment, s3_url):
    def list_versions():
        return send_s3_request(deployment, "GET", "locked?versions=")

    def find_data_keys(lsn):
        return re.findall(f"<Key>([^<]*/data/[^<]*lsn-{lsn:020}-{lsn:020}[^<]*)", list_versions())

    def set_legal_hold(status):
        send_s3_request(deployment, "PUT", f"locked/{find_data_keys(1)[0]}?legal-hold=",
                        body=f"<LegalHold><Status>{status}</Status></LegalHold>")

    send_s3_request(deployment, "PUT", "locked", "--header", "x-amz-bucket-object-lock-enabled: true")
    url = s3_url.replace("archive", "locked")
    deployment.start_cluster(f"--set=archive_url={url}", "--set=min_archive_retention=0s")
    for record in ("bet", "payout"):
        deployment.append_and_archive(record)
    set_legal_hold("ON")
    send_s3_request(deployment, "PUT", f"locked/{find_data_keys(2)[0]}?retention=",
                    body="<Retention><Mode>COMPLIANCE</Mode>"
                         "<RetainUntilDate>2100-01-01T00:00:00Z</RetainUntilDate></Retention>")
    assert re.fullmatch("no history has expired; .* legal hold\n", expire_history(deployment))

    set_legal_hold("OFF")
    planned = expire_history(deployment, "--dry-run")
    assert "through lsn=1 would expire" in planned and find_data_keys(1)
    assert deployment.read_records() == ["bet", "payout"]
    output = expire_history(deployment)
    assert "through lsn=1 has expired" in output and "Object Lock until time=2100-01-01" in output
    assert output.endswith(planned.partition("would delete")[2])
    assert not find_data_keys(1) and "<DeleteMarker>" not in list_versions()
    for source in ([], [f"--archive={url}", "--allow-insecure-network"]):
        assert deployment.read_records(*source) == ["payout"]
    token = re.match("token: (.*)", output)[1]
    deployment.run_executable("verify", url, "--allow-insecure-network", f"--digest={token}")
