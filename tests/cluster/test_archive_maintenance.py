"""Expiry, pruning and both verifiers, with faulty stores, clocks and leftover objects."""

import re
import shutil
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta

from deployment import NODES, has_problem
from fake_clocks import restart_with_fake_clocks, set_clocks
from s3_store import create_fault_rule
from seaweedfs import ARCHIVE_URL
from test_archive_authority import list_data_objects, start_copy
from test_archive_expiry import expire_history, send_s3_request
from test_disputes import AUDITOR_SCRIPT
from test_one_history import start_nodes
from test_recover import kill_synchronized_nodes
from test_s3_faults import store  # noqa: F401


def test_expiry_decides_by_error_codes_and_deletes_cold_objects(deployment, store):  # noqa: F811
    deployment.start_cluster(f"--set=archive_url={ARCHIVE_URL}", "--set=min_archive_retention=0s")
    deployment.append_and_archive("old")
    old_keys = {key for key in store.list_keys() if "/data/" in key}
    expire = ("archive", "expire", f"--before-time={datetime.now(UTC).isoformat()}")
    deployment.append_and_archive("recent")

    store.update_settings(fault_rules=[create_fault_rule(["NoSuchBucket"], "versioning")])
    assert "NoSuchBucket" in deployment.run_command(*expire, expected_status=1)
    store.update_settings(fault_rules=[create_fault_rule(["NoSuchObjectLockConfiguration"], "versioning")])
    assert "through lsn=1 would expire" in deployment.run_command(*expire, "--dry-run")
    assert deployment.read_records() == ["old", "recent"]

    store.update_settings(fault_rules=[
        create_fault_rule(["NoSuchBucket"], "DELETE /"),
        *(create_fault_rule(["InvalidObjectState"], f"GET /archive/{key}", 1) for key in old_keys)])
    assert re.search("outcome_unknown.*NoSuchBucket", deployment.run_command(*expire, expected_status=1))
    assert "through lsn=1 has expired" in deployment.run_command(*expire)
    assert old_keys.isdisjoint(store.list_keys())


def test_expiry_deletes_a_version_behind_a_delete_marker_and_keeps_a_permanent_lock(deployment, s3_url):
    def find_data_keys(lsn=1):
        return re.findall(f"<Key>([^<]*/data/[^<]*lsn-{lsn:020}-{lsn:020}[^<]*)",
                          send_s3_request(deployment, "GET", "versioned?versions="))

    send_s3_request(deployment, "PUT", "versioned", "--header", "x-amz-bucket-object-lock-enabled: true")
    deployment.start_cluster(f"--set=archive_url={s3_url.replace('archive', 'versioned')}",
                             "--set=min_archive_retention=0s")
    deployment.append_and_archive("payout")
    (key,) = find_data_keys()
    expire_history(deployment)
    send_s3_request(deployment, "PUT", f"versioned/{key}", body="payout")
    send_s3_request(deployment, "DELETE", f"versioned/{key}")
    assert find_data_keys()
    expire_history(deployment)
    assert not find_data_keys()

    deployment.append_and_archive("locked")
    send_s3_request(deployment, "PUT", f"versioned/{find_data_keys(2)[0]}?retention=",
                    body="<Retention><Mode>COMPLIANCE</Mode>"
                         "<RetainUntilDate>2999-01-01T00:00:00Z</RetainUntilDate></Retention>")
    assert "2999-01-01" in expire_history(deployment)


def test_expiry_passes_a_corrected_future_time_but_no_store_token_authorizes_it(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--set=min_archive_retention=0s")
    restart_with_fake_clocks(deployment, NODES)
    set_clocks(deployment, NODES, 3650)
    # The primary uses the new time only after it has learned that of another node.
    deployment.append_and_archive("either time")
    deployment.append_records(["wrong time"])
    set_clocks(deployment, NODES, 0)
    before_reset = f"--before-time={datetime.now(UTC).isoformat()}"
    deployment.append_and_archive("before the reset")
    deployment.run_command("time", "reset", "--reason=wrong clocks")
    deployment.append_and_archive("right time")
    assert re.match("(no history|the history through lsn=1) would expire",
                    deployment.run_command("archive", "expire", before_reset, "--dry-run"))
    output = expire_history(deployment)
    assert "through lsn=4 has expired" in output

    store_token = deployment.run_executable("archive", "digest", f"--archive={file_url}").stdout.strip()
    for token in (re.match("token: (.*)", output)[1], store_token):
        for result in (deployment.run_executable("verify", file_url, f"--digest={token}"),
                       deployment.run_program(AUDITOR_SCRIPT, file_url, token)):
            assert ("no token of the live log" in result.stdout) == (token == store_token)


def test_idle_log_reports_a_copy_and_prunes_it(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("shared")
    with ExitStack() as exit_stack:
        start_copy(deployment, exit_stack).append_and_archive("copy")
    deployment.wait_for_status(lambda status: has_problem(status, "different commits"))
    deployment.run_command("archive", "prune")
    assert deployment.read_records(f"--archive={file_url}") == ["shared"]


def test_both_verifiers_ignore_an_object_in_a_gap_and_a_replaced_one(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("in the gap")
    archive = deployment.directory / "archive"
    first_store = archive.rename(deployment.directory / "first")
    # A file in place of the log's data directory fails each upload, but no listing.
    log_directory = archive / deployment.get_status()["log_id"]
    log_directory.mkdir(parents=True)
    (log_directory / "data").touch()
    shutil.copytree(first_store / "markers", archive / "markers")
    deployment.wait_for_status(lambda status: status["archived_lsn"] == 0)
    deployment.run_command("archive", "override", "--reason=outage")
    while (status := deployment.get_status())["first_lsn"] == 1:
        deployment.run_command("checkpoint", "--consumer=engine", f"--lsn={status['commit_lsn']}")
        deployment.append_records(["x" * 1_000_000] * 20, expected_status=None)
    # A running uploader would fill the gap with the objects that it holds for a retry.
    kill_synchronized_nodes(deployment)
    (log_directory / "data").unlink()
    start_nodes(deployment)
    deployment.append_and_archive("after the gap")
    token = deployment.run_command("archive", "digest").strip()
    deployment.kill_nodes()

    last = list_data_objects(deployment)[-1]
    last.with_suffix(".00000000").write_bytes(last.read_bytes()[:-9])
    shutil.copytree(first_store / log_directory.name / "data", log_directory / "data", dirs_exist_ok=True)
    for result in (deployment.run_executable("verify", file_url, f"--digest={token}"),
                   deployment.run_program(AUDITOR_SCRIPT, file_url, token)):
        assert "gap: lsn=1 to" in result.stdout


def test_search_by_time_after_a_reset_needs_no_old_object(deployment, store):  # noqa: F811
    deployment.start_cluster(f"--set=archive_url={ARCHIVE_URL}")
    restart_with_fake_clocks(deployment, NODES)
    deployment.append_and_archive("cold")
    cold_keys = [key for key in store.list_keys() if "/data/" in key]
    set_clocks(deployment, NODES, 1)
    deployment.append_and_archive("ahead")
    set_clocks(deployment, NODES, 0)
    deployment.append_and_archive("before the reset")
    deployment.run_command("time", "reset", "--reason=wrong clocks")
    set_clocks(deployment, NODES, 3)
    for record in ("earlier", "disputed"):
        deployment.append_and_archive(record)
    store.move_to_cold_storage(cold_keys)
    from_time = (datetime.now(UTC) + timedelta(days=2)).isoformat()
    assert "disputed" in deployment.read_records(f"--archive={ARCHIVE_URL}", "--allow-insecure-network",
                                                 f"--from-time={from_time}")
