"""Upgrades from a build of the previous release, under the load of that release's clients.

RWAL_PREVIOUS_BUILD_DIRECTORY names its build directory, which must be directly inside its source tree.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import rolling_upgrade
from deployment import BUILD_DIRECTORY, TIMEOUT_SECONDS
from engine_instances import Instance, check_wallet
from many_logs import append_to_log, create_logs, wait_for_logs

PREVIOUS_BUILD_DIRECTORY = os.environ.get("RWAL_PREVIOUS_BUILD_DIRECTORY")


@pytest.mark.skipif(not PREVIOUS_BUILD_DIRECTORY, reason="RWAL_PREVIOUS_BUILD_DIRECTORY is not set")
def test_upgrade_and_rollback_refuse_no_commit_of_previous_clients(deployment, file_url):
    build_directory = Path(PREVIOUS_BUILD_DIRECTORY).resolve()
    old_executable, new_executable = build_directory / "bin/rwal", BUILD_DIRECTORY / "bin/rwal"
    old_release, new_release = (old_executable, 3), (new_executable, 4)
    deployment.executable = old_executable
    deployment.start_cluster("--tls", f"--set=archive_url={file_url}")
    bench = rolling_upgrade.start_bench(deployment)
    wallet = Instance(deployment, build_directory / "bin/rwal-wallet", "a.payouts", "--database=a.db",
                      "--rate=500", "--duration=1h", "--timeout=60s")
    python_load = deployment.start_process(
        "env", f"PYTHONPATH={build_directory.parent}/bindings/python",
        f"RWAL_LIBRARY={build_directory}/bindings/c/librwal.so", sys.executable, "-B",
        Path(__file__).with_name("python_load.py"), deployment.config_path,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    rolling_upgrade.upgrade_and_roll_back(deployment, old_release, new_release)
    token = deployment.run_command("archive", "digest").strip()
    deployment.run_executable("verify", file_url, f"--digest={token}")
    rolling_upgrade.install_on_all_nodes(deployment, new_release, format_version=old_release[1])
    has_new_format = old_release[1] < new_release[1]
    if has_new_format:
        rolling_upgrade.raise_format_version(deployment, new_release)
        wallet.wait_for_results()
        report = wallet.stop_load()

    output = python_load.communicate(timeout=TIMEOUT_SECONDS)[0]
    assert python_load.returncode == 0 and int(output) > 0
    bench_count = rolling_upgrade.stop_bench(bench)
    if not has_new_format:
        # Beside another writer, the engine host of 0.3 reports its last commits as unknown when it stops.
        deployment.wait_for_commits(1000)
        wallet.wait_for_results()
        report = wallet.stop_load()
    assert report["confirmed_count"] == report["offered_count"], str(report)
    print(f"confirmed: bench={bench_count} wallet={report['confirmed_count']} python={int(output)}")
    commits = deployment.run_command("read", "--from=1", "--timeout=60s")
    assert commits.count("\n") == deployment.get_status()["commit_lsn"]
    check_wallet(deployment, "a.db")
    deployment.run_program(new_executable, "verify", file_url, f"--digest={token}")
    if has_new_format:
        rolling_upgrade.assert_release_is_excluded(deployment, old_release)


@pytest.mark.skipif(not PREVIOUS_BUILD_DIRECTORY, reason="RWAL_PREVIOUS_BUILD_DIRECTORY is not set")
def test_each_release_verifies_the_objects_of_the_other(deployment, file_url):
    def archive_objects(new_role):
        """The spare uploads, and the standby verifies."""
        assert deployment.wait_until_synchronized()[new_role] == new_node
        deployment.append_records([os.urandom(400_000).hex() for _ in range(70)])
        deployment.wait_for_status(lambda status: status["archived_lsn"] == status["commit_lsn"])

    old_executable = Path(PREVIOUS_BUILD_DIRECTORY).resolve() / "bin/rwal"
    new_executable = BUILD_DIRECTORY / "bin/rwal"
    deployment.executable = old_executable
    deployment.start_cluster(f"--set=archive_url={file_url}")
    nodes = deployment.wait_until_synchronized()
    new_node = nodes["spare"]
    rolling_upgrade.install_release(deployment, new_node, (new_executable, 4))
    archive_objects("spare")
    rolling_upgrade.install_release(deployment, nodes["standby"],
                                    (old_executable, 3))
    archive_objects("standby")
    deployment.run_command("switchover", f"--to={new_node}", "--timeout=60s")
    archive_objects("primary")
    assert "archived nothing" not in deployment.read_node_logs()
    token = deployment.run_command("archive", "digest").strip()
    for executable in old_executable, new_executable:
        output = deployment.run_program(executable, "verify", file_url, f"--digest={token}").stdout
        assert "lsn=1 to lsn=210" in output


@pytest.mark.skipif(not PREVIOUS_BUILD_DIRECTORY, reason="RWAL_PREVIOUS_BUILD_DIRECTORY is not set")
def test_upgraded_cluster_takes_more_logs_while_previous_clients_commit(deployment):
    new_executable = deployment.executable
    deployment.executable = Path(PREVIOUS_BUILD_DIRECTORY).resolve() / "bin/rwal"
    deployment.start_cluster()
    bench = rolling_upgrade.start_bench(deployment)
    rolling_upgrade.install_on_all_nodes(deployment, (new_executable, 4), 3)
    deployment.executable = new_executable
    assert "rwal upgrade" in create_logs(deployment, "brand", expected_status=1)

    deployment.run_command("upgrade", "--timeout=60s")
    create_logs(deployment, "brand")
    append_to_log(deployment, "brand", "before")
    deployment.kill_node(wait_for_logs(deployment, lambda log: log["can_fail_over"])["brand"]["primary"])
    append_to_log(deployment, "brand", "after")
    assert deployment.read_records("--log=brand") == ["before", "after"]
    deployment.wait_for_commits(100)
    assert rolling_upgrade.stop_bench(bench) > 0
