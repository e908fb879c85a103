import os
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

import seaweedfs
from deployment import BUILD_DIRECTORY, Deployment

os.environ["RWAL_LIBRARY"] = str(BUILD_DIRECTORY / "bindings/c/librwal.so")


@pytest.fixture
def deployment_class():
    """A test module overrides this fixture to select a subclass."""
    return Deployment


@pytest.fixture
def deployment(deployment_class):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, ExitStack() as exit_stack:
        deployment = deployment_class(Path(directory), exit_stack)
        yield deployment
        # pytest shows this output only if the test has failed.
        print(deployment.read_node_logs())


@pytest.fixture
def file_url(deployment):
    (deployment.directory / "archive").mkdir()
    return f"file://{deployment.directory}/archive"


@pytest.fixture
def s3_url(deployment, monkeypatch):
    """Starts SeaweedFS with the bucket `archive`, and puts its endpoint and keys into the environment."""
    if seaweedfs.EXECUTABLE is None and os.environ.get("CI") != "true":
        pytest.skip(seaweedfs.MISSING_MESSAGE)
    monkeypatch.setenv("AWS_ENDPOINT_URL", seaweedfs.start_server(deployment, deployment.directory))
    for name, value in seaweedfs.CLIENT_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    return seaweedfs.ARCHIVE_URL
