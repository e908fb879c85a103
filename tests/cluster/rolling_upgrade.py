"""The steps of docs/upgrades.md, and a load that must not notice them."""

import json
import shutil
import signal

from deployment import NODES, TIMEOUT_SECONDS, get_node_status, has_problem


def start_release(deployment, node, executable):
    """Clients continue to run `deployment.executable`."""
    deployment.start_service(node, executable, "serve", f"--config={deployment.config_path}",
                             f"--node={node}")


def install_release(deployment, node, release):
    """`release` is an executable and its max_format_version."""
    executable, max_format_version = release
    deployment.kill_node(node, signal.SIGTERM)
    start_release(deployment, node, executable)
    deployment.wait_until_synchronized()
    status = deployment.wait_for_status(
        lambda status: status["can_fail_over"] and get_node_status(status, node)["synchronized"])
    assert get_node_status(status, node)["max_format_version"] == max_format_version


def run_as_primary(deployment, node):
    """Lets `node` write commits and a checkpoint, which the others must store and apply."""
    deployment.run_command("switchover", f"--to={node}", "--timeout=60s")
    lsn = deployment.wait_for_commits(50)["commit_lsn"]
    deployment.run_command("checkpoint", "--consumer=ledger", f"--lsn={lsn}", "--timeout=60s")
    deployment.wait_for_commits(50)
    return lsn


def upgrade_and_roll_back(deployment, old_release, new_release):
    """Each node is the primary in both directions, and each release archives."""
    for release in new_release, old_release:
        for node in NODES:
            install_release(deployment, node, release)
            lsn = run_as_primary(deployment, node)
        deployment.wait_for_status(lambda status: status["archived_lsn"] > lsn)


def install_on_all_nodes(deployment, release, format_version):
    for node in NODES:
        output = deployment.run_command("upgrade", "--timeout=60s")
        assert output == f"format_version is already {format_version}\n"
        install_release(deployment, node, release)


def raise_format_version(deployment, release):
    """Returns an lsn of the new format that is archived."""
    _, version = release
    assert f"from {version - 1} to {version}" in deployment.run_command("upgrade", "--timeout=60s")
    lsn = run_as_primary(deployment, "n1")
    install_release(deployment, "n1", release)
    assert f"already {version}" in deployment.run_command("upgrade", "--timeout=60s")
    status = deployment.wait_for_status(lambda status: status["writable"] and status["archived_lsn"] > lsn)
    assert status["format_version"] == version
    assert {entry["consumer"]: entry["lsn"] for entry in status["consumers"]}["ledger"] == lsn
    return lsn


def start_bench(deployment):
    bench = deployment.start_command("bench", "--rate=1000", "--duration=1h", "--connections=4",
                                     "--timeout=60s", "--json")
    deployment.wait_for_commits(1)
    return bench


def stop_bench(bench):
    """Requires that every commit was confirmed and read back, and returns their count."""
    bench.terminate()
    report = json.loads(bench.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert bench.returncode == report["refused_count"] == report["unknown_count"] == 0
    assert report["verified_count"] == report["confirmed_count"] == report["offered_count"] > 0
    return report["confirmed_count"]


def assert_release_is_excluded(deployment, release):
    """Leaves n3 running `release`, which does not support the log's format, on an empty directory."""
    executable, max_format_version = release
    deployment.kill_node("n3", signal.SIGTERM)
    directory = deployment.get_data_directory("n3")
    write_times = {path: path.stat().st_mtime_ns for path in directory.iterdir()}
    for arguments in ("serve", "--node=n3", f"--config={deployment.config_path}"), ("verify", directory):
        output = deployment.run_program(executable, *arguments, expected_status=1).stderr
        assert f"format_version={max_format_version + 1}" in output and "damaged" not in output
    assert {path: path.stat().st_mtime_ns for path in directory.iterdir()} == write_times

    shutil.rmtree(directory)
    start_release(deployment, "n3", executable)
    deployment.wait_for_status(lambda status: has_problem(status, "node=n3 has max_format_version"))
