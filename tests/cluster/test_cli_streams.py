"""Signals and faulty standard streams neither hide nor misplace the outcome of a change."""

import os
import signal
import subprocess
import time

import pytest

from deployment import TIMEOUT_SECONDS, format_commit_line, parse_json_lines, wait_until


def start_with_streams(deployment, *arguments, **streams):
    return deployment.start_process(deployment.executable, *arguments, f"--config={deployment.config_path}",
                                    "--timeout=60s", text=True, **streams)


def open_input(deployment, line_count):
    path = deployment.directory / "input"
    path.write_text("".join(format_commit_line(str(index)) for index in range(line_count)))
    return path.open()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_interrupted_append_prints_each_submitted_outcome(deployment, config_path, signal_number):
    # The unread pipe keeps the command from reaching the end of its input.
    process = start_with_streams(deployment, "append", stdin=open_input(deployment, 100_000),
                                 stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                                 preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL))
    first_line = process.stdout.readline()
    process.send_signal(signal_number)
    outcome_count = len(parse_json_lines(first_line + process.stdout.read()))
    assert deployment.read_records() == [str(index) for index in range(outcome_count)]
    assert process.wait(TIMEOUT_SECONDS) == 1
    assert f"before line {outcome_count + 1}\n" in process.stderr.read()


def test_repeated_sigterm_ends_an_append_whose_output_is_blocked(deployment, config_path):
    process = start_with_streams(deployment, "append", stdin=open_input(deployment, 100_000),
                                 stdout=subprocess.PIPE)
    deployment.wait_for_status(lambda status: status["commit_lsn"] > 10_000)
    wait_until(lambda: process.terminate() or process.poll() is not None, interval_seconds=0.5)
    assert process.returncode == -signal.SIGTERM


def test_interrupted_append_drops_an_incomplete_line(deployment, config_path):
    process = deployment.start_command("append", "--timeout=60s")
    process.stdin.write(format_commit_line("first") + format_commit_line("second").rstrip())
    process.stdin.flush()
    assert "confirmed" in process.stdout.readline()
    process.terminate()
    assert process.wait(TIMEOUT_SECONDS) == 1
    assert deployment.read_records() == ["first"]


def test_append_waits_for_nonblocking_pipes(deployment, config_path):
    (input_reader, input_writer), (output_reader, output_writer) = os.pipe(), os.pipe()
    for descriptor in input_reader, output_writer:
        os.set_blocking(descriptor, False)
    # The output pipe is full from the start.
    os.write(output_writer, b"\n" * 2**20)
    process = start_with_streams(deployment, "append", stdin=input_reader, stdout=output_writer)
    os.close(output_writer)
    for record in "first", "second":
        time.sleep(0.5)
        os.write(input_writer, format_commit_line(record).encode())
    for descriptor in input_reader, input_writer:
        os.close(descriptor)
    with open(output_reader) as output:
        assert [outcome["lsn"] for outcome in parse_json_lines(output.read())] == [1, 2]
    assert process.wait(TIMEOUT_SECONDS) == 0


def test_failed_output_reports_what_was_applied(deployment, config_path):
    with open("/dev/full", "w") as output:
        streams = {"stdout": output, "stderr": subprocess.PIPE}
        append = start_with_streams(deployment, "append", stdin=open_input(deployment, 1), **streams)
        assert "the first 1 commits of the input may be in the log" in append.stderr.read()
        checkpoint = start_with_streams(deployment, "checkpoint", "--consumer=audit", "--lsn=1", **streams)
        assert "change was applied" in checkpoint.stderr.read()
    assert append.wait() == checkpoint.wait() == 1


def test_append_continues_if_standard_error_is_full(deployment, config_path):
    with open("/dev/full", "w") as errors:
        process = start_with_streams(deployment, "append", stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                     stderr=errors)
    output, _ = process.communicate("malformed\n" + format_commit_line("valid"), TIMEOUT_SECONDS)
    assert [outcome["outcome"] for outcome in parse_json_lines(output)] == ["refused", "confirmed"]
    assert process.returncode == 1


def test_node_does_not_reuse_descriptors_of_closed_standard_streams(deployment):
    deployment.start_cluster()
    deployment.append_records(["first"])
    deployment.kill_node("n3")
    process = deployment.start_process("sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", deployment.executable,
                                       "serve", f"--config={deployment.config_path}", "--node=n3")
    assert deployment.read_records("--node=n3", "--to=1") == ["first"]
    assert [os.readlink(f"/proc/{process.pid}/fd/{index}") for index in range(3)] == ["/dev/null"] * 3
