"""A MinIO server with TLS for an IsolatedCluster. Needs curl, and `minio` (conda-forge's minio-server)."""
from __future__ import annotations

import base64
import hashlib
import os
import shutil
import subprocess
import time
from xml.etree import ElementTree

from lib.harness import RWAL, require_precondition, wait_until
from lib.isolated import CLIENT_HOST, ROOT, get_ip_address, run_tool

USER, PASSWORD = "test-user", "test-password"
ADDRESS = f"{get_ip_address(CLIENT_HOST)}:11090"
CERTIFICATE_DIRECTORY = ROOT / "minio-authority"
CA_FILE = CERTIFICATE_DIRECTORY / "etcd" / "ca.crt"


def start_minio() -> subprocess.Popen[bytes]:
    """Also replaces the AWS_ variables of this process with the server's credentials."""
    require_precondition(shutil.which("minio"), "minio is in PATH")
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(AWS_ACCESS_KEY_ID=USER, AWS_SECRET_ACCESS_KEY=PASSWORD, MINIO_ROOT_USER=USER,
                      MINIO_ROOT_PASSWORD=PASSWORD, MINIO_UPDATE="off", MINIO_BROWSER="off")
    server_directory = ROOT / "minio-certs"
    if not server_directory.exists():
        run_tool(RWAL, "certs", "init", "--directory", CERTIFICATE_DIRECTORY)
        run_tool(RWAL, "certs", "issue", "--directory", CERTIFICATE_DIRECTORY, "--role", "etcd",
                 "--name", "minio", "--host", get_ip_address(CLIENT_HOST))
        server_directory.mkdir()
        shutil.copy(CA_FILE.with_name("minio.crt"), server_directory / "public.crt")
        shutil.copy(CA_FILE.with_name("minio.key"), server_directory / "private.key")
    output_file = (ROOT / "minio.log").open("a")
    server = subprocess.Popen(
        ["minio", "server", "--certs-dir", server_directory, "--address", ADDRESS, ROOT / "minio"],
        stdin=subprocess.DEVNULL, stdout=output_file, stderr=output_file)
    wait_until(lambda: run_curl("GET", "").returncode == 0, "minio answers", 60)
    return server


def run_curl(method: str, path: str, *options: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        ["curl", "--silent", "--fail-with-body", "--max-time", "30", "--noproxy", "*",
         "--cacert", str(CA_FILE), "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{USER}:{PASSWORD}",
         "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-X", method, *options, f"https://{ADDRESS}/{path}"],
        capture_output=True, text=True, errors="replace")


def send_request(method: str, path: str, *options: str, body: str = "") -> str:
    """Returns the response body. The query parameters of path must be sorted, and each needs a '='."""
    if body:
        digest = base64.b64encode(hashlib.md5(body.encode()).digest()).decode()
        options += ("-H", f"Content-MD5: {digest}", "--data", body)
    result = run_curl(method, path, *options)
    require_precondition(result.returncode == 0, f"{method} {path} succeeds: {result.stdout}")
    return result.stdout


def create_bucket(bucket: str, has_object_lock: bool = False) -> str:
    """Creates a bucket with versioning, and returns its archive_url."""
    send_request("PUT", bucket, "-H", f"x-amz-bucket-object-lock-enabled: {str(has_object_lock).lower()}")
    send_request("PUT", f"{bucket}?versioning=",
                 body="<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
    return f"s3://{bucket}?endpoint=https://{ADDRESS}&ca_file={CA_FILE}"


def list_keys(bucket: str, includes_noncurrent_versions: bool = False) -> list[str]:
    """Returns the keys of the first page of the listing, without those that have only delete markers."""
    query, element = ("versions=", "Version") if includes_noncurrent_versions else ("list-type=2", "Contents")
    document = ElementTree.fromstring(send_request("GET", f"{bucket}?{query}"))
    return sorted({key.text or "" for key in document.findall(f"{{*}}{element}/{{*}}Key")})


def set_legal_hold(bucket: str, key: str, status: str) -> None:
    send_request("PUT", f"{bucket}/{key}?legal-hold=",
                 body=f"<LegalHold><Status>{status}</Status></LegalHold>")


def set_expired_locks(bucket: str) -> None:
    """Gives each key an ended retention and the legal hold OFF, so that lock queries get status 200."""
    retention_s = 5
    for key in list_keys(bucket):
        end_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + retention_s))
        send_request("PUT", f"{bucket}/{key}?retention=", body=(
            f"<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>{end_time}</RetainUntilDate></Retention>"))
        set_legal_hold(bucket, key, "OFF")
    time.sleep(retention_s)
