"""Runs the tests that are specific to one language, each against its own cluster."""

import asyncio
import os
import subprocess
import sys

import pytest

import rwal
from binding_programs import GO_DIRECTORY, GO_VARIABLES, JAVA_TEST_OPTIONS, get_java_command
from deployment import SOURCE_DIRECTORY, TIMEOUT_SECONDS

JUNIT_JARS = tuple(f"/usr/share/java/{name}.jar" for name in (
    "junit-jupiter-api", "junit-jupiter-engine", "junit-platform-commons", "junit-platform-console",
    "junit-platform-engine", "junit-platform-launcher", "junit-platform-reporting", "opentest4j", "picocli",
    "opentest4j-reporting-events", "opentest4j-reporting-schema"))
UNCLOSED_HOST_SOURCE = """
import sys, rwal
class Engine:
    def load_checkpoint(self): return rwal.Position()
    def apply_commit(self, position, records): pass
    def save_checkpoint(self, position): print("saved", position.lsn)
client = rwal.Client.connect(rwal.ClientOptions(config_path=sys.argv[1]), 60)
options = rwal.EngineOptions(name="e", instance="a", timeout=60, lease_timeout=60)
host = client.start_engine_host(Engine(), options)
host.take_over()
host.commit_records([b"a"])
"""


@pytest.fixture
def environment(deployment):
    deployment.start_cluster("--set=node_budget=512MiB")
    return os.environ | {"RWAL_CONFIG": str(deployment.config_path)}


def run_suite(command, **options):
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=600,
                            **options)
    assert result.returncode == 0, result.stdout
    return result.stdout


def test_go_suite_passes_with_the_race_detector(environment):
    output = run_suite(["go", "test", "-race", "-count=1", "-v", "."], cwd=GO_DIRECTORY,
                       env=environment | GO_VARIABLES)
    assert "SKIP" not in output


def test_java_suite_passes_with_jni_checks(environment):
    command = get_java_command("org.junit.platform.console.ConsoleLauncher", *JAVA_TEST_OPTIONS,
                               jar_paths=JUNIT_JARS)
    output = run_suite([*command, "--select-class=ClientTest", "--fail-if-no-tests"], env=environment)
    assert "WARNING" not in output


def test_python_host_reports_exceptions_and_stops_at_exit(deployment, environment):
    output = run_suite([sys.executable, "-c", UNCLOSED_HOST_SOURCE, deployment.config_path],
                       env=environment | {"PYTHONPATH": str(SOURCE_DIRECTORY / "bindings/python")})
    assert output == "saved 1\n"

    class FailingEngine:
        def load_checkpoint(self):
            return rwal.Position()

        def apply_commit(self, position, records):
            raise KeyError(records)

    options = rwal.EngineOptions(name="e", instance="b", timeout=TIMEOUT_SECONDS)
    client_options = rwal.ClientOptions(config_path=deployment.config_path)
    with (rwal.Client.connect(client_options, TIMEOUT_SECONDS) as client,
          pytest.raises(rwal.Error, match=r"(?s)io_error.*KeyError: \[b'a'\]")):
        client.start_engine_host(FailingEngine(), options)


def test_asyncio_cluster_creates_opens_and_lists_logs(deployment, environment):
    async def run_cluster():
        options = rwal.ClientOptions(config_path=deployment.config_path)
        async with await rwal.AsyncCluster.connect(options, TIMEOUT_SECONDS) as cluster:
            created = await cluster.create_log("bets", TIMEOUT_SECONDS)
            opened = await cluster.open_log("bets", TIMEOUT_SECONDS)
            assert [log.log_name for log in await cluster.list_logs(TIMEOUT_SECONDS)] == ["bets", "default"]
        async with created, opened, await created.open_writer(timeout=TIMEOUT_SECONDS) as writer:
            assert await writer.submit_commit([b"a"], TIMEOUT_SECONDS) == rwal.Confirmed(1)
            assert await opened.get_commit_lsn(TIMEOUT_SECONDS) == 1

    asyncio.run(run_cluster())
