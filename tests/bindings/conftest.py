"""Runs the tests against the build tree's librwal and a real cluster."""

import os

import pytest

from deployment import BUILD_DIRECTORY

os.environ["RWAL_LIBRARY"] = str(BUILD_DIRECTORY / "bindings/c/librwal.so")


@pytest.fixture
def config_path(deployment):
    deployment.start_cluster()
    return deployment.config_path
