import subprocess

from deployment import BUILD_DIRECTORY


def test_engine_host_on_running_cluster(deployment, monkeypatch):
    deployment.start_cluster()
    monkeypatch.setenv("RWAL_CONFIG", str(deployment.config_path))
    test_filter = "-UntrimmedLogTest.*:EngineHostOnCreatedLogTest.*"
    subprocess.run([BUILD_DIRECTORY / "bin/engine_host_test", f"--gtest_filter={test_filter}"], check=True,
                   timeout=600)


def test_engine_host_on_untrimmed_log(deployment, monkeypatch):
    deployment.start_cluster("--set=failure_timeout=60s")
    monkeypatch.setenv("RWAL_CONFIG", str(deployment.config_path))
    subprocess.run([BUILD_DIRECTORY / "bin/engine_host_test", "--gtest_filter=UntrimmedLogTest.*"],
                   check=True, timeout=600)


def test_engine_host_checks_prefixes_and_consumers_in_format_2(deployment, monkeypatch):
    deployment.start_cluster("--format-version=2")
    monkeypatch.setenv("RWAL_CONFIG", str(deployment.config_path))
    test_filter = "*PrefixSkipsCommits*:*ConsumerOfAnotherEngine:*Evict*"
    subprocess.run([BUILD_DIRECTORY / "bin/engine_host_test", f"--gtest_filter={test_filter}"], check=True,
                   timeout=600)
