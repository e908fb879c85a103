"""Runs the examples of docs/clients.md against the installed library and the installed wheel."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
CMAKE_PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(example CXX)
find_package(rwal REQUIRED)
add_executable(example example.cpp)
target_link_libraries(example rwal::rwal)
"""


def read_examples(language):
    return re.findall(f"```{language}\n(.*?)```", (SOURCE_DIRECTORY / "docs/clients.md").read_text(), re.S)


def run_command(*command, **variables):
    return subprocess.check_output(command, env=os.environ | variables, text=True)


@pytest.fixture
def install_prefix(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    prefix = tmp_path / "prefix"
    run_command("cmake", "--install", SOURCE_DIRECTORY / "build", "--component", "client", "--prefix", prefix)
    return prefix


def test_cpp_example_builds_with_find_package(install_prefix, config_path):
    [example] = read_examples("cpp")
    Path("example.cpp").write_text(example)
    Path("CMakeLists.txt").write_text(CMAKE_PROJECT)
    run_command("cmake", "-B", "build", "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={install_prefix}")
    run_command("cmake", "--build", "build")
    assert run_command("build/example", config_path) == "lsn 1\n"


def test_c_example_builds_with_pkg_config(install_prefix, config_path):
    [example] = read_examples("c")
    Path("example.c").write_text(example)
    [package_file] = install_prefix.rglob("rwal.pc")
    flags = run_command("pkg-config", "--cflags", "--libs", "rwal", PKG_CONFIG_PATH=package_file.parent)
    run_command("cc", "-std=c99", "-pedantic-errors", "example.c", "-o", "example", *flags.split())
    assert run_command("./example", config_path, LD_LIBRARY_PATH=package_file.parents[1]) == "lsn 1\n"


def test_python_examples_run_from_wheel(tmp_path, monkeypatch, config_path):
    # setuptools builds inside the source tree.
    source_copy = shutil.copytree(
        SOURCE_DIRECTORY, tmp_path / "source", ignore=shutil.ignore_patterns(".*", "build", "build-*")
    )
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("RWAL_LIBRARY")
    pip = sys.executable, "-m", "pip"
    run_command(*pip, "wheel", "--no-index", "--no-build-isolation", source_copy / "bindings/python")
    shutil.rmtree(source_copy)
    run_command(*pip, "install", "--no-index", "--target", "packages", *tmp_path.glob("*.whl"))
    blocking_example, asyncio_example = read_examples("python")
    for example, expected_line in (blocking_example, "lsn 3 [b'bet 2']"), (asyncio_example, "lsn 4 [b'bet']"):
        assert expected_line in run_command(sys.executable, "-c", example, config_path, PYTHONPATH="packages")
