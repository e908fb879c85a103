import shutil
import subprocess

import pytest

from deployment import BUILD_DIRECTORY, NODES, wait_until


def make_records(first_lsn, last_lsn):
    """Each record has 1 MB, so 300 exceed log_budget."""
    return [f"{lsn:010}" * 100_000 for lsn in range(first_lsn, last_lsn + 1)]


def assert_history(deployment, first_lsn, last_lsn):
    is_equal = deployment.read_records(f"--from={first_lsn}") == make_records(first_lsn, last_lsn)
    assert is_equal, f"the history differs from lsn={first_lsn} to lsn={last_lsn}"


def test_s3_store_passes_the_object_store_tests(s3_url, monkeypatch):
    monkeypatch.setenv("RWAL_TEST_S3_BUCKET", "archive")
    output = subprocess.check_output([BUILD_DIRECTORY / "bin/archive_test", "--gtest_filter=*/s3"], text=True)
    assert "OK ]" in output


def test_s3_error_for_a_wrong_secret_does_not_show_it(deployment, s3_url, monkeypatch):
    deployment.start_cluster()
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
    message = deployment.run_command("archive", "init", f"--set=archive_url={s3_url}", expected_status=1)
    assert "SignatureDoesNotMatch" in message and "wrong-secret" not in message


@pytest.mark.parametrize("url_fixture", ["file_url", "s3_url"])
def test_history_beyond_log_budget_is_readable_before_and_after_a_restore(deployment, url_fixture, request):
    deployment.start_cluster(f"--set=archive_url={request.getfixturevalue(url_fixture)}")
    deployment.append_and_archive(*make_records(1, 150))
    deployment.append_and_archive(*make_records(151, 300))
    old_status = deployment.get_status()
    assert old_status["first_lsn"] > 1
    assert_history(deployment, 1, 300)

    restore = ("restore", "--node=n2", "--set=log_name=restored")
    for node in NODES:
        deployment.kill_node(node)
    assert "new log_name" in deployment.run_command("restore", "--node=n2", expected_status=1)
    assert "data_directory" in deployment.run_command(*restore, expected_status=1)
    for node in NODES:
        shutil.rmtree(deployment.directory / "cluster" / node)
    assert "ends at lsn=300" in deployment.run_command(*restore, "--dry-run", "--verify-from=299")
    assert "continues at lsn=301" in deployment.run_command(*restore)
    deployment.config_path.write_text('log_name = "restored"\n' + deployment.config_path.read_text())
    for node in NODES:
        deployment.start_node(node)
    deployment.append_and_archive(*make_records(301, 302))
    assert deployment.get_status()["log_id"] != old_status["log_id"]
    assert_history(deployment, 1, 302)


def test_archive_outage_is_a_transient_error_for_readers(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive(*make_records(1, 150))
    deployment.append_and_archive(*make_records(151, 300))
    unmounted_archive = (deployment.directory / "archive").rename(deployment.directory / "unmounted")
    assert "unavailable" in deployment.run_command("read", "--from=1", "--to=1", "--timeout=1s",
                                                   expected_status=1)
    unmounted_archive.rename(deployment.directory / "archive")
    assert_history(deployment, 1, 300)


def test_outage_discards_nothing_until_the_override(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    mount_point = deployment.directory / "archive"
    unmounted_archive = mount_point.rename(deployment.directory / "unmounted")
    mount_point.mkdir()
    assert "the archive holds the log" in deployment.append_records(make_records(1, 300), expected_status=1)
    last_lsn = deployment.get_status()["commit_lsn"]
    deployment.run_command("checkpoint", "--consumer=engine", f"--lsn={last_lsn}")
    remaining_records = make_records(last_lsn + 1, 300)
    assert "log_full" in deployment.append_records(remaining_records[:1], expected_status=1)
    assert deployment.get_status()["first_lsn"] == 1
    wait_until(lambda: "no marker" in str(deployment.get_status()["problems"]))
    assert f"archived_lsn=0 of {last_lsn}" in str(deployment.get_status()["problems"])
    assert not list(mount_point.iterdir())

    deployment.run_command("archive", "override", "--reason=storage outage")
    deployment.append_records(remaining_records)
    deployment.run_command("archive", "override", "--end")
    first_lsn = deployment.get_status()["first_lsn"]
    assert first_lsn > 1
    unmounted_archive.rename(mount_point)
    wait_until(lambda: deployment.get_status()["archived_lsn"] == 300)
    assert f"continues at lsn={first_lsn}" in deployment.run_command("read", "--from=1", expected_status=1)
    create_consumer = ("checkpoint", "--consumer=audit")
    assert "trimmed" in deployment.run_command(*create_consumer, f"--lsn={first_lsn - 2}", expected_status=1)
    deployment.run_command(*create_consumer, f"--lsn={first_lsn - 1}")
    report = deployment.run_command("restore", "--node=n1", "--dry-run")
    assert f"gap: lsn=1 to lsn={first_lsn - 1} " in report
