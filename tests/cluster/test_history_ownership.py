"""A copy and a moved archive keep all history that their store has received."""

import os
import re
import shutil
from contextlib import ExitStack
from datetime import UTC, datetime

import pytest

from deployment import NODES, SOURCE_DIRECTORY, Deployment
from test_disputes import archive_and_get_time
from test_one_history import get_other_address, start_nodes

RECORDS = [f"payout {lsn}" for lsn in range(1, 5)]


def list_problems(status, kind):
    return [problem["description"] for problem in status["problems"] if problem["kind"] == kind]


@pytest.fixture
def copy(deployment, file_url):
    """Starts the source cluster, and returns a configuration with the same etcd and an empty store."""
    deployment.start_cluster(f"--set=archive_url={file_url}")
    with ExitStack() as exit_stack:
        copy = Deployment(deployment.directory / "copy", exit_stack, deployment.base_port + 20)
        copy.config_path.parent.mkdir(parents=True)
        (copy.directory / "archive").mkdir()
        config = deployment.config_path.read_text().replace(file_url, f"file://{copy.directory}/archive")
        for offset in range(2 * len(NODES)):
            config = config.replace(f':{deployment.base_port + offset}"', f':{copy.base_port + offset}"')
        copy.config_path.write_text('log_name = "copy"\n' + config)
        yield copy
        print(copy.read_node_logs())


def test_copy_resumes_after_a_restart_and_then_needs_no_source(deployment, file_url, copy):
    deployment.append_and_archive(*RECORDS)
    token = deployment.run_command("archive", "digest")
    deployment.kill_nodes()
    copy.run_command("restore", "--node=n1", f"--source={file_url}", "--copy-in-background")
    source = deployment.directory / "archive"
    unmounted_source = source.rename(deployment.directory / "unmounted")
    start_nodes(copy)
    copy.append_records(["own"])
    status = copy.wait_for_status(lambda status: list_problems(status, "history_copy_failing"))
    assert "through lsn=4 depends on the source" in list_problems(status, "history_copying")[0]

    copy.kill_nodes()
    unmounted_source.rename(source)
    start_nodes(copy)
    copy.wait_for_status(lambda status: status["archived_lsn"] == 5 and not status["problems"])
    shutil.rmtree(source)
    assert copy.read_records("--from=1") == [*RECORDS, "own"]
    copy.run_executable("verify", f"file://{copy.directory}/archive", f"--digest={token}")
    assert "ends at lsn=5" in copy.run_command("restore", "--node=n1", "--dry-run")


def test_copy_needs_no_source_once_its_restore_has_exited(deployment, file_url, copy):
    deployment.append_and_archive(*RECORDS)
    deployment.kill_nodes()
    copy.run_command("restore", "--node=n1", f"--source={file_url}")
    shutil.rmtree(deployment.directory / "archive")
    start_nodes(copy)
    assert copy.read_records("--from=1") == RECORDS


def test_commands_include_the_last_objects_without_index_keys(deployment, file_url, copy):
    deployment.append_and_archive(*RECORDS[:2])
    deployment.append_and_archive(*RECORDS[2:])
    deployment.kill_nodes()
    source = deployment.directory / "archive"
    (index_directory,) = source.glob("*/index")
    shutil.rmtree(index_directory)
    assert "intact: lsn=1 to lsn=4" in deployment.run_executable("verify", file_url).stdout
    assert RECORDS[-1] in deployment.run_executable("read", f"--archive={file_url}").stdout
    assert "first_lsn=1 last_lsn=4" in deployment.run_executable("inspect", file_url).stdout
    copy.run_command("restore", "--node=n1", f"--source={file_url}")
    assert not index_directory.exists()

    for size in -20, 10:  # Truncates the last chunk, and then the header.
        for path in source.glob(f"*/data/**/*-{4:020}.batch-*"):
            path.write_bytes(path.read_bytes()[:size])
        deployment.run_executable("verify", file_url, expected_status=1)
        assert RECORDS[1] in deployment.run_executable("read", f"--archive={file_url}", "--to=2").stdout
    shutil.rmtree(source)
    start_nodes(copy)
    assert copy.read_records("--from=1") == RECORDS


def test_repetition_of_a_failed_copy_leaves_one_current_log(deployment, file_url, copy):
    deployment.append_and_archive(*RECORDS[:2])
    deployment.append_and_archive(*RECORDS[2:])
    deployment.kill_nodes()
    copy_url = f"file://{copy.directory}/archive"
    source_id = deployment.run_executable("inspect", file_url).stdout.split()[0].removeprefix("log_id=")
    blocking_file = copy.directory / "archive" / source_id
    blocking_file.touch()
    copy.run_command("restore", "--node=n1", f"--source={file_url}", expected_status=1)
    assert list(copy.directory.glob("archive/markers/*"))
    blocking_file.unlink()
    copy.run_command("restore", "--node=n1", f"--source={file_url}")
    assert "intact: lsn=1 to lsn=4" in copy.run_executable("verify", copy_url).stdout


def test_moved_archive_serves_and_expires_the_history_below_its_missing_objects(deployment, file_url):
    def expire_history(lsn, *options):
        return deployment.run_command("archive", "expire", f"--before-time={times[lsn]}", *options)

    deployment.start_cluster(f"--set=archive_url={file_url}")
    # `times[lsn]` is between that commit and the next one.
    times = {lsn: archive_and_get_time(deployment, RECORDS[lsn - 1]) for lsn in (1, 2)}
    moved = shutil.copytree(deployment.directory / "archive", deployment.directory / "moved")
    deployment.append_records(RECORDS[2:3])
    times[3] = datetime.now(UTC).isoformat()
    deployment.append_and_archive(RECORDS[3])
    # After a restore, all earlier commits are recycled.
    deployment.kill_nodes()
    for node in NODES:
        shutil.rmtree(deployment.get_data_directory(node))
    deployment.config_path.write_text('log_name = "restored"\n' + deployment.config_path.read_text())
    deployment.run_command("restore", "--node=n1")
    shutil.copytree(deployment.directory / "archive/markers", moved / "markers", dirs_exist_ok=True)
    deployment.config_path.write_text(deployment.config_path.read_text().replace(file_url, f"file://{moved}"))
    start_nodes(deployment, "--set=min_archive_retention=0s")
    deployment.wait_until_synchronized()
    times[4] = datetime.now(UTC).isoformat()
    deployment.append_and_archive("moved")

    assert deployment.run_command("read", "--from=1", "--to=2", "--timeout=10s").count("payout") == 2
    status = deployment.wait_for_status(lambda status: list_problems(status, "archive_loss"))
    assert re.findall(r"lsn=(\d+)", list_problems(status, "archive_loss")[0]) == ["3", "4"]
    assert "loss" in deployment.run_command("read", "--from=3", "--to=3", "--timeout=2s", expected_status=1)
    for source in ([], [f"--archive=file://{moved}"]):
        assert deployment.read_records(*source, f"--from-time={times[1]}", "--to=2") == [RECORDS[1]]

    assert "through lsn=1 has expired" in expire_history(1)
    assert deployment.read_records("--to=2") == [RECORDS[1]]
    # No remaining object shows which of the lost commits precede this cutoff.
    assert "through lsn=2 would expire" in expire_history(3, "--dry-run")
    output = expire_history(4)
    assert "through lsn=4 has expired" in output
    deployment.wait_for_status(lambda status: not list_problems(status, "archive_loss"))
    assert deployment.read_records() == ["moved"]
    deployment.run_executable("verify", f"file://{moved}", f"--digest={re.match('token: (.*)', output)[1]}")


def test_documented_drill_runs_twice_with_tls(deployment, file_url):
    deployment.start_cluster("--tls", f"--set=archive_url={file_url}")
    deployment.append_records(["before"])
    end_time = datetime.now(UTC).isoformat()
    deployment.append_and_archive("after")
    section = (SOURCE_DIRECTORY / "docs/disputes.md").read_text().partition("## Run a restore drill")[2]
    settings, script = re.findall("```(?:toml|sh)\n(.*?)```", section, re.S)[:2]
    etcd_files = {"ca": "ca.crt", "certificate": "client.crt", "key": "client.key"}
    for port, node in enumerate(NODES, 7601):
        settings = settings.replace(f"127.0.0.1:{port}", get_other_address(deployment, node))
    (deployment.directory / "drill.toml").write_text("\n".join([
        settings, "[etcd]", f"endpoints = {deployment.list_etcd_endpoints()}",
        *(f'tls.{key}_file = "{deployment.config_path.parent}/certs/etcd/{name}"'
          for key, name in etcd_files.items())]))
    for _ in range(2):
        output = deployment.run_program(
            "env", f"PATH={deployment.executable.parent}:{os.environ['PATH']}", f"ARCHIVE={file_url}",
            f"END={end_time}", "bash", "-euc", "trap 'jobs -p | xargs -r kill' EXIT\n" + script).stdout
        assert re.findall(r'"records":\["(.*?)"', output) == ["before", "drill"]
