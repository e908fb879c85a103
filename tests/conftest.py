import json
import os
import shutil
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from deployment import SERVICE_PORT, Deployment, wait_until


@pytest.fixture
def deployment():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, ExitStack() as exit_stack:
        yield Deployment(Path(directory), exit_stack)


@pytest.fixture
def file_url(deployment):
    (deployment.directory / "archive").mkdir()
    return f"file://{deployment.directory}/archive"


@pytest.fixture
def s3_url(deployment, monkeypatch):
    """Starts SeaweedFS with the bucket `archive`, and puts its endpoint and keys into the environment."""
    executable = shutil.which(os.environ.get("RWAL_SEAWEEDFS", "weed"))
    if executable is None:
        assert os.environ.get("CI") != "true", "CI requires SeaweedFS: set RWAL_SEAWEEDFS"
        pytest.skip("SeaweedFS is not installed: set RWAL_SEAWEEDFS to the path of `weed`")
    endpoint = f"http://127.0.0.1:{SERVICE_PORT}"
    environment = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test/secret+1",
                   "AWS_SESSION_TOKEN": "", "AWS_REGION": "us-east-1", "AWS_ENDPOINT_URL": endpoint}
    for name, value in environment.items():
        monkeypatch.setenv(name, value)
    credentials = {"accessKey": "test", "secretKey": "test/secret+1"}
    identity = {"name": "test", "credentials": [credentials], "actions": ["Admin"]}
    (deployment.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    port_options = [f"-{service}.port{suffix}" for service in ("s3", "master", "volume", "filer")
                    for suffix in ("", ".grpc")]
    deployment.start_process(
        executable, "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
        "-master.telemetry=false", "-master.peers=none", "-volume.max=100", "-volume.minFreeSpace=0",
        "-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock",
        "-s3.port.iceberg=0", *(f"{name}={port}" for port, name in enumerate(port_options, SERVICE_PORT)),
        env={})
    put_command = ["curl", "--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3",
                   "--user", ":".join(credentials.values()), "--request", "PUT",
                   "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    wait_until(lambda: subprocess.call([*put_command, f"{endpoint}/archive"]) == 0)
    return "s3://archive/wallet"
