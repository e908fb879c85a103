"""`rwal restore --to-lsn` and `--to-time`."""

import shutil
from datetime import UTC, datetime

from deployment import NODES, parse_json_lines
from etcd_control import delete_record


def read_commits(deployment, *options):
    return parse_json_lines(deployment.run_command("read", "--show-time", "--timeout=60s", *options))


def append_and_read_archived(deployment, records):
    deployment.append_records(records)
    commits = read_commits(deployment)
    deployment.wait_for_status(lambda status: status["archived_lsn"] == len(commits))
    return commits


def replace_log(deployment, *options):
    for node in NODES:
        deployment.kill_node(node)
        shutil.rmtree(deployment.get_data_directory(node))
    delete_record(deployment)
    report = deployment.run_command("restore", "--node=n1", *options)
    for node in NODES:
        deployment.start_node(node)
    return report


def test_restore_ends_inside_a_batch_and_at_a_time(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_records(["first"])
    original = append_and_read_archived(deployment, [str(index) for index in range(500)])
    # Commits with the same time share a batch.
    lsn = max(index for index in range(1, 501) if original[index - 1]["time"] == original[index]["time"])
    for target, message in [("--to-lsn=502", "expected 1 to 501"),
                            ("--to-time=2001-01-01T00:00:00Z", "before the first"),
                            ("--to-time=2200-01-01T00:00:00Z", "after the archived history")]:
        assert message in deployment.run_command("restore", "--node=n1", "--dry-run", target,
                                                 expected_status=1)

    assert f"not restored: lsn={lsn + 1} to lsn=501" in replace_log(deployment, f"--to-lsn={lsn}")
    *restored, new = append_and_read_archived(deployment, ["new"])
    assert restored == original[:lsn] and new["records"] == ["new"]
    assert read_commits(deployment, f"--from-time={original[0]['time']}", "--to=1") == original[:1]
    assert "log_mismatch" in deployment.run_command("read", f"--from={lsn + 2}", expected_status=1)
    assert read_commits(deployment, f"--from={lsn + 1}") == [new]
    assert f"intact: lsn=1 to lsn={lsn + 1}" in deployment.run_executable("verify", file_url).stdout

    replace_log(deployment, f"--to-time={original[0]['time']}")
    deployment.append_records(["last"])
    assert deployment.read_records() == ["first", "last"]


def test_restore_shortly_after_an_expiry_keeps_the_metadata(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--set=min_archive_retention=0s")
    deployment.append_records(["expired"])
    deployment.run_command("checkpoint", "--consumer=engine", "--lsn=1")
    deployment.wait_for_status(lambda status: status["archived_lsn"] == 1)
    commits = append_and_read_archived(deployment, ["retained", "not restored"])
    for _ in range(2):
        assert "lsn=1 has expired" in deployment.run_command(
            "archive", "expire", f"--before-time={datetime.now(UTC).isoformat()}")
    archive_directory = deployment.directory / "archive"
    copy_directory = shutil.copytree(archive_directory, deployment.directory / "copy",
                                     ignore=shutil.ignore_patterns("snapshots", ".upload-*"))
    assert "not restored: consumers" in deployment.run_command(
        "restore", "--node=n1", "--dry-run", "--to-lsn=2", f"--source=file://{copy_directory}")

    assert "not restored: consumers" not in replace_log(deployment, "--to-lsn=2")
    assert read_commits(deployment) == commits[1:2]
    status = deployment.get_status()
    assert status["format_version"] == 4
    assert [(consumer["consumer"], consumer["lsn"]) for consumer in status["consumers"]] == [("engine", 1)]
