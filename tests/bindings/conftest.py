"""Runs the tests against the build tree's librwal and a real cluster."""

import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build"
FIRST_PORT = 12050
PORTS_PER_CLUSTER = 50

os.environ["RWAL_LIBRARY"] = str(BUILD_DIRECTORY / "bindings/c/librwal.so")
sys.path.insert(0, str(SOURCE_DIRECTORY / "bindings/python"))


@pytest.fixture
def config_path() -> Iterator[Path]:
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    options = [f"--base-port={FIRST_PORT + worker_index * PORTS_PER_CLUSTER}", "--set=log_budget=256MiB"]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        command = [str(BUILD_DIRECTORY / "bin/rwal"), "dev", "--directory", directory, *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout and any(line.startswith("ready") for line in process.stdout)
                yield Path(directory, "cluster.toml")
            finally:
                process.terminate()
