"""`rwal append`, `read`, `resolve`, `checkpoint` and `consumer`."""

import json
import signal

import pytest

from deployment import (BASE_PORT, NODES, TIMEOUT_SECONDS, format_commit_line, has_problem,
                        parse_json_lines, wait_until)

MAX_COMMIT_BYTES = 1 << 20


@pytest.fixture(autouse=True)
def start_cluster(deployment):
    deployment.start_cluster()


def run_append(deployment, input_text, *options, expected_status=0):
    result = deployment.run_executable("append", f"--servers=127.0.0.1:{BASE_PORT + 4}", *options,
                                       input_text=input_text, expected_status=expected_status)
    return parse_json_lines(result.stdout)


def summarize_outcomes(outcomes):
    return [outcome["lsn"] if outcome["outcome"] == "confirmed" else outcome["reason"]
            for outcome in outcomes]


def commit_record(append_process, record):
    append_process.stdin.write(format_commit_line(record))
    return json.loads(append_process.stdout.readline())


def test_output_of_read_equals_input_of_append_and_is_valid_input(deployment):
    commits = [{"records": ["", 'é"\\\n\0\u2028😀']}, {"records_base64": ["AP8=", "YQ=="]},
               {"records": ["x" * MAX_COMMIT_BYTES]}, {"records": [""] * 16384}]
    input_text = "\ufeff" + "\r\n\r\n".join(map(json.dumps, commits))
    assert run_append(deployment, input_text, "--timeout=60s") == [
        {"outcome": "confirmed", "lsn": lsn} for lsn in range(1, 5)]
    run_append(deployment, deployment.run_command("read", "--timeout=60s"), "--timeout=60s")
    expected = [{"lsn": lsn, **commit} for lsn, commit in enumerate(commits * 2, 1)]
    for node in NODES:
        assert parse_json_lines(deployment.run_command("read", "--timeout=60s", f"--node={node}")) == expected


def test_invalid_lines_are_refused_and_valid_lines_commit(deployment):
    invalid_lines = ["text", "[]", "{}", '{"records": []}', '{"records": [1]}', '{"records": "a"}',
                     '{"records_base64": ["!"]}', '{"record": ["a"]}', '{"records": ["a"]']
    input_text = (format_commit_line("first") + "\n".join(invalid_lines) + "\n"
                  + format_commit_line("x" * MAX_COMMIT_BYTES, "x") + format_commit_line("last"))
    outcomes = run_append(deployment, input_text, "--timeout=60s", expected_status=1)
    assert summarize_outcomes(outcomes) == [1, *["invalid_argument"] * len(invalid_lines), "too_large", 2]
    for line_number, outcome in enumerate(outcomes[1:-2], 2):
        assert outcome["message"].startswith(f"line {line_number}: ")
    assert f"max_commit_bytes={MAX_COMMIT_BYTES}" in outcomes[-2]["message"]
    assert deployment.read_records() == ["first", "last"]


def test_named_writer_commits_nothing_after_a_refusal_or_a_fence(deployment):
    process = deployment.start_command("append", "--writer=engine", "--timeout=60s")
    assert commit_record(process, "valid")["lsn"] == 1
    valid_line, oversized_line = format_commit_line("valid"), format_commit_line("x" * (MAX_COMMIT_BYTES + 1))
    for lsn, line, reason in (2, "{\n", "invalid_argument"), (3, oversized_line, "too_large"):
        outcomes = run_append(deployment, valid_line + line + valid_line, "--writer=engine", "--timeout=60s",
                              expected_status=1)
        assert summarize_outcomes(outcomes) == [lsn, reason, "predecessor_failed"]
    assert commit_record(process, "fenced")["reason"] == "writer_fenced"
    assert deployment.read_records() == ["valid"] * 3


def test_append_refuses_each_line_until_a_node_is_reachable(deployment):
    for node in NODES:
        deployment.kill_node(node)
    for options in (), ("--writer=engine",):
        outcomes = run_append(deployment, format_commit_line("refused") * 3, "--timeout=100ms", *options,
                              expected_status=1)
        assert summarize_outcomes(outcomes) == ["unavailable"] * 3
    process = deployment.start_command("append", "--timeout=1s")
    assert commit_record(process, "refused")["outcome"] == "refused"
    for node in NODES:
        deployment.start_node(node)
    wait_until(lambda: commit_record(process, "later")["outcome"] == "confirmed")
    assert set(deployment.read_records()) == {"later"}


def test_resolve_agrees_with_the_log(deployment):
    process = deployment.start_command("append", "--timeout=1s")
    wait_until(lambda: commit_record(process, "first")["outcome"] == "confirmed")
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    unknown = commit_record(process, "undecided")
    deployment.signal_nodes(signal.SIGCONT, *NODES)
    assert unknown["outcome"] == "unknown"
    resolved = json.loads(deployment.run_command("resolve", unknown["commit_id"], "--timeout=60s"))
    lsns = [lsn for lsn, record in enumerate(deployment.read_records(), 1) if record == "undecided"]
    assert lsns == {"confirmed": [resolved.get("lsn")], "refused": []}[resolved["outcome"]]


def test_read_prints_exactly_its_range(deployment):
    assert deployment.read_records() == []
    follower = deployment.start_command("read", "--follow", "--from=2", "--to=4", "--timeout=60s")
    deployment.append_records(["1", "2", "3"])
    assert [json.loads(follower.stdout.readline())["lsn"] for _ in range(2)] == [2, 3]
    assert deployment.read_records("--from=2", "--to=2") == ["2"]
    assert deployment.read_records("--from=4") == []
    wait_until(lambda: "ends before lsn=4" in deployment.run_command(
        "read", "--to=4", "--timeout=500ms", expected_status=1))
    for options in ("--from=0",), ("--from=3", "--to=2"), ("--node=n9",):
        deployment.run_command("read", *options, "--timeout=60s", expected_status=2)
    deployment.append_records(["4", "5"])
    assert parse_json_lines(follower.stdout.read()) == [{"lsn": 4, "records": ["4"]}]
    assert follower.wait(TIMEOUT_SECONDS) == 0


def test_read_without_standby_prints_the_known_commits_and_fails(deployment):
    roles = deployment.wait_until_synchronized()
    deployment.append_records(["1", "2"])
    assert deployment.read_records(f"--node={roles['primary']}") == ["1", "2"]
    for role in "spare", "standby":
        deployment.kill_node(roles[role])
    result = deployment.run_executable("read", f"--config={deployment.config_path}", expected_status=1)
    assert [commit["records"] for commit in parse_json_lines(result.stdout)] == [["1"], ["2"]]
    assert "commits after lsn=2 may exist" in result.stderr
    assert "cannot get commit_lsn" in deployment.run_command("read", "--from=3", expected_status=1)


def test_status_requests_a_checkpoint_only_from_a_consumer(deployment):
    deployment.append_records(["x" * MAX_COMMIT_BYTES] * 160)
    status = deployment.wait_for_status(lambda status: has_problem(status, "more than half of log_budget"))
    assert not status["checkpoint_requested"]
    assert "checkpoint requested" not in deployment.run_command("status", expected_status=None)
    deployment.run_command("checkpoint", "--consumer=engine", "--lsn=0", "--timeout=60s")
    deployment.wait_for_status(lambda status: status["checkpoint_requested"])


def test_full_log_accepts_commits_once_no_consumer_holds_it(deployment):
    def advance_checkpoint(consumer, lsn, expected_status=0):
        return deployment.run_command("checkpoint", f"--consumer={consumer}", f"--lsn={lsn}", "--timeout=60s",
                                      expected_status=expected_status)

    large_record = "x" * MAX_COMMIT_BYTES
    assert json.loads(advance_checkpoint("abandoned", 0))["released"] is None
    assert "log_full" in deployment.append_records([large_record] * 256, expected_status=1)
    assert json.loads(advance_checkpoint("engine", 200))["released"] is None
    assert json.loads(advance_checkpoint("abandoned", 2))["released"] == {"first_lsn": 1, "last_lsn": 2}
    assert "abandoned" in deployment.append_records([large_record] * 32, expected_status=1)
    assert "above commit_lsn" in advance_checkpoint("engine", 300, expected_status=1)
    assert "below lsn=200" in advance_checkpoint("engine", 199, expected_status=1)

    deployment.run_command("consumer", "remove", "--consumer=abandoned", "--timeout=60s")
    consumers = json.loads(deployment.run_command("consumer", "list", "--json", "--timeout=60s"))
    assert consumers == [{"consumer": "engine", "lsn": 200}]
    deployment.append_records([large_record])
    for option in "--from=1", "--to=1":
        wait_until(lambda: deployment.run_command("read", option, expected_status=None) == "")
        assert "is trimmed" in deployment.run_command("read", option, "--timeout=60s", expected_status=1)
    assert "already trimmed" in advance_checkpoint("late", 1, expected_status=1)
    assert len(deployment.read_records(f"--to={deployment.get_status()['first_lsn']}")) == 1
