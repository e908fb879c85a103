"""The time of each commit, reads by time, and wrong clocks."""

import itertools
import json
import shutil
from datetime import datetime, timedelta, timezone

from deployment import NODES, has_problem, parse_json_lines, wait_until
from fake_clocks import restart_with_fake_clocks, set_clocks

DAY = timedelta(days=1)


def read_times(deployment):
    output = deployment.run_command("read", "--show-time", "--timeout=60s")
    return [commit["time"] for commit in parse_json_lines(output)]


def test_read_selects_commits_by_time(deployment):
    deployment.start_cluster()
    start_time = datetime.now(timezone.utc)
    for record in "1234":
        deployment.append_records([record])
    times = read_times(deployment)
    assert times == sorted(set(times))
    tolerance = timedelta(seconds=1)
    assert start_time - tolerance < datetime.fromisoformat(times[0]) < datetime.now(timezone.utc) + tolerance

    assert deployment.read_records(f"--from-time={times[1]}", f"--to-time={times[2]}") == ["2", "3"]
    assert deployment.read_records(f"--to-time={times[0]}", "--follow") == ["1"]
    whole_range = "--from-time=2001-02-03 04:05:06+07:00", "--to-time=2200-01-01T00:00:00Z"
    assert deployment.read_records(*whole_range) == list("1234")
    for options, expected_status, message in [
        (["--from-time=2200-01-01T00:00:00Z"], 1, "after every commit"),
        (["--to-time=2001-01-01T00:00:00Z"], 1, "before the first commit"),
        (["--from-time=2027-02-30T00:00:00Z"], 2, "day from 1 to 28"),
        (["--from-time=2027-02-01T00:00:00"], 2, "offset"),
        (["--from=1", f"--from-time={times[0]}"], 2, "excludes"),
        ([f"--from-time={times[1]}", f"--to-time={times[0]}"], 2, "is after --to-time"),
    ]:
        assert message in deployment.run_command("read", *options, expected_status=expected_status)
    deployment.run_command("append", input_text=deployment.run_command("read", "--show-time"))
    assert deployment.read_records() == list("12341234")


def test_time_follows_a_clock_step_only_on_both_members_and_goes_back_only_by_a_reset(deployment):
    def commit_and_get_lead_days(record):
        deployment.append_records([record])
        return round((datetime.fromisoformat(read_times(deployment)[-1]) - datetime.now(timezone.utc)) / DAY)

    deployment.start_cluster("--nodes=2", "--set=failure_timeout=2s")
    roles = restart_with_fake_clocks(deployment, NODES[:2])

    set_clocks(deployment, [roles["primary"]], 100)
    deployment.wait_for_status(lambda status: has_problem(status, "clocks disagree"))
    assert commit_and_get_lead_days("capped") == 0
    assert "clocks disagree" in deployment.run_command("time", "reset", "--reason=early", expected_status=1)
    set_clocks(deployment, [roles["standby"]], 100)
    deployment.wait_for_status(lambda status: status["writable"] and not has_problem(status, "clocks"))
    assert commit_and_get_lead_days("wrong") == 100

    set_clocks(deployment, roles.values(), 0)
    deployment.wait_for_status(lambda status: has_problem(status, "ahead of the clocks"))
    assert commit_and_get_lead_days("held") == 100
    deployment.run_command("time", "reset", "--reason=wrong time server")
    assert [commit_and_get_lead_days(record) for record in ("right", "last")] == [0, 0]
    assert not has_problem(deployment.get_status(), "clocks")
    assert "wrong time server" in deployment.run_command("history")

    right_time = read_times(deployment)[3]
    assert deployment.read_records(f"--from-time={right_time}") == ["wrong", "held", "right", "last"]
    assert deployment.read_records(f"--to-time={right_time}") == ["capped", "right"]
    start = list_changes(deployment)[0]
    assert start["change"].startswith("time uncertain: clocks disagree") and start["after_lsn"] == 0


def list_changes(deployment):
    epochs = json.loads(deployment.run_command("history", "--json"))
    return [change for epoch in epochs for change in epoch["changes"]]


def assert_next_commit_has_true_time(deployment):
    tolerance = timedelta(seconds=1)
    start_time = datetime.now(timezone.utc)
    for record in ("first", "second"):
        deployment.append_records([record])
    first_time, second_time = map(datetime.fromisoformat, read_times(deployment)[-2:])
    assert start_time - tolerance < first_time < second_time < datetime.now(timezone.utc) + tolerance


def test_one_wrong_clock_of_three_does_not_move_commit_times(deployment):
    deployment.start_cluster("--set=failure_timeout=5s")
    roles = restart_with_fake_clocks(deployment, NODES)
    for node, offset_days in itertools.product(NODES, (-100, 100)):
        set_clocks(deployment, [node], offset_days)
        deployment.wait_for_status(lambda status: has_problem(status, "clocks disagree"))
        assert_next_commit_has_true_time(deployment)
        set_clocks(deployment, [node], 0)
        deployment.wait_for_status(lambda status: status["writable"] and not has_problem(status, "clocks"))
    assert not list_changes(deployment)

    deployment.kill_node(roles["spare"])
    set_clocks(deployment, [roles["standby"]], -100)
    lsn = deployment.wait_for_status(lambda status: has_problem(status, "clocks disagree"))["commit_lsn"]
    assert_next_commit_has_true_time(deployment)
    deployment.start_node(roles["spare"])
    deployment.wait_until_synchronized()
    deployment.run_command("switchover")
    assert_next_commit_has_true_time(deployment)
    periods = [(change["change"].split(":")[0], change["after_lsn"]) for change in list_changes(deployment)
               if change["change"].startswith("time")]
    assert periods == [("time uncertain", lsn), ("time certain", lsn + 2)]


def test_commits_before_a_reset_to_the_past_are_kept_and_found(deployment, file_url):
    deployment.start_cluster("--set=failure_timeout=5s", f"--set=archive_url={file_url}")
    restart_with_fake_clocks(deployment, NODES)
    now = datetime.now(timezone.utc)
    deployment.append_records(["payout"])
    set_clocks(deployment, NODES, -2200)
    deployment.wait_for_status(
        lambda status: has_problem(status, "ahead of the clocks") and not has_problem(status, "disagree"))
    deployment.run_command("time", "reset", "--reason=mistake")
    deployment.append_records(["backdated"])
    deployment.wait_for_status(lambda status: status["archived_lsn"] == 2)
    cutoff = (now - 1826 * DAY).isoformat()
    assert "no history has expired" in deployment.run_command("archive", "expire", f"--before-time={cutoff}")
    set_clocks(deployment, NODES, 0)
    wait_until(lambda: deployment.append_records(["probe"]) and read_times(deployment)[-1] > cutoff)
    deployment.wait_for_status(lambda status: status["archived_lsn"] == status["commit_lsn"])
    assert "no history has expired" in deployment.run_command("archive", "expire", f"--before-time={cutoff}")

    times = read_times(deployment)
    deployment.append_and_archive("later")
    for source in ([], [f"--archive={file_url}"]):
        for from_index, to_index, expected_records in (
                (0, 0, ["payout"]), (1, 1, ["backdated"]), (0, -1, ["payout", "probe"]), (-1, -1, ["probe"])):
            period = f"--from-time={times[from_index]}", f"--to-time={times[to_index]}"
            assert deployment.read_records(*source, *period) == expected_records
        assert deployment.read_records(*source, f"--to-time={times[1]}") == ["backdated"]
        for option, message in (("--from-time=2200-01-01T00:00:00Z", "after every"),
                                ("--to-time=2001-01-01T00:00:00Z", "before the first")):
            assert message in deployment.run_command("read", *source, option, expected_status=1)

    for node in NODES:
        deployment.kill_node(node)
        shutil.rmtree(deployment.get_data_directory(node))
    output = deployment.run_command("restore", "--node=n1", "--set=log_name=restored",
                                    f"--to-time={times[1]}", expected_status=2)
    assert "run of times from lsn=1 to 1" in output and "run of times from lsn=2" in output


def test_read_without_a_standby_covers_every_run_of_times(deployment):
    deployment.start_cluster("--set=failure_timeout=5s")
    restart_with_fake_clocks(deployment, NODES)
    now = datetime.now(timezone.utc)
    deployment.append_records(["first"])
    set_clocks(deployment, NODES, 10)
    late_time = (now + 9 * DAY).isoformat()
    wait_until(lambda: deployment.append_records(["late"]) and read_times(deployment)[-1] > late_time)
    set_clocks(deployment, NODES, 0)
    deployment.wait_for_status(
        lambda status: has_problem(status, "ahead of the clocks") and not has_problem(status, "disagree"))
    deployment.run_command("time", "reset", "--reason=mistake")
    deployment.append_records(["last"])
    roles = deployment.wait_until_synchronized()
    deployment.kill_nodes([roles["spare"], roles["standby"]])
    result = deployment.run_executable("read", f"--config={deployment.config_path}", "--timeout=1s",
                                       f"--to-time={late_time}", expected_status=1)
    records = [commit["records"] for commit in parse_json_lines(result.stdout)]
    assert (records[0], records[-1]) == (["first"], ["last"]) and "may exist" in result.stderr
