"""Starts SeaweedFS as an S3 server on loopback."""

import json
import os
import shutil
from pathlib import Path

from deployment import CLUSTER_PORT_COUNT, Deployment, wait_until

ARCHIVE_URL = "s3://archive/wallet"
CREDENTIALS = {"accessKey": "test", "secretKey": "test/secret+1"}
ROTATED_CREDENTIALS = {"accessKey": "rotated", "secretKey": "test/secret+2"}
CLIENT_ENVIRONMENT = {"AWS_ACCESS_KEY_ID": CREDENTIALS["accessKey"], "AWS_SESSION_TOKEN": "",
                      "AWS_SECRET_ACCESS_KEY": CREDENTIALS["secretKey"], "AWS_REGION": "us-east-1"}
EXECUTABLE = shutil.which(os.environ.get("RWAL_SEAWEEDFS", "weed"))
MISSING_MESSAGE = "SeaweedFS is not installed: set RWAL_SEAWEEDFS to the path of `weed`"


def start_server(deployment: Deployment, data_directory: Path) -> str:
    """Creates the bucket of ARCHIVE_URL, and returns the endpoint."""
    assert EXECUTABLE, MISSING_MESSAGE
    first_port = deployment.base_port + CLUSTER_PORT_COUNT
    endpoint = f"http://127.0.0.1:{first_port}"
    identity = {"name": "test", "credentials": [CREDENTIALS, ROTATED_CREDENTIALS], "actions": ["Admin"]}
    (deployment.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    port_options = [f"-{service}.port{suffix}" for service in ("s3", "master", "volume", "filer")
                    for suffix in ("", ".grpc")]
    deployment.start_process(
        EXECUTABLE, "-logtostderr", "server", f"-dir={data_directory}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
        "-master.telemetry=false", "-master.peers=none", "-volume.max=100", "-volume.minFreeSpace=0",
        "-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock",
        "-s3.port.iceberg=0", *(f"{name}={port}" for port, name in enumerate(port_options, first_port)),
        env={})
    put_command = ["curl", "--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3",
                   "--user", ":".join(CREDENTIALS.values()), "--request", "PUT",
                   "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    wait_until(lambda: deployment.start_process(*put_command, f"{endpoint}/archive").wait() == 0)
    # The first assignment creates a volume. The master then rejects assignments until 15 s after its start.
    # That would stall uploads, whose timed-out attempts could complete after a test has deleted the object.
    assign_command = ["curl", "--silent", "--fail", "--noproxy", "*", "--output", "/dev/null",
                      f"http://127.0.0.1:{first_port + 2}/dir/assign"]
    for _ in range(2):
        wait_until(lambda: deployment.start_process(*assign_command).wait() == 0, interval_seconds=0.5)
    return endpoint
