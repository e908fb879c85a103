"""The guards of `rwal archive expire`."""

import base64
import hashlib
import os
import re
from datetime import UTC, datetime, timedelta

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


def test_read_succeeds_if_every_commit_has_expired(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--set=min_archive_retention=0s")
    deployment.append_and_archive("payout")
    assert "through lsn=1 has expired" in expire_history(deployment)
    assert deployment.run_command("read") == ""
    deployment.append_records(["bet"])
    assert deployment.read_records() == ["bet"]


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
