"""Runs the scripts of cases.toml. A script exits with 0 if the promise holds, and 1 if the bug shows."""

import os
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

SCRIPT_DIRECTORY = Path(__file__).parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parent.parent
CASES = tomllib.loads((SCRIPT_DIRECTORY / "cases.toml").read_text())
TIMEOUT_S = 400


def list_cases():
    for bug_id, commands in CASES["commands"].items():
        for command in commands:
            marks = []
            if bug_id in CASES["open_bug_ids"]:
                marks.append(pytest.mark.xfail(reason="known issue", raises=AssertionError, strict=True))
            if bug_id not in CASES["ci_bug_ids"]:
                marks.append(pytest.mark.extended)
            yield pytest.param(bug_id, command, marks=marks, id=f"{command.replace(' ', '')}:{bug_id}")


@pytest.mark.parametrize("bug_id, command", list_cases())
def test_promise_holds(bug_id, command):
    script, *options = command.split()
    result = subprocess.run(
        ["timeout", "--signal=KILL", str(TIMEOUT_S), sys.executable, SCRIPT_DIRECTORY / script, *options],
        cwd=PROJECT_DIRECTORY, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
        text=True, errors="replace")
    print(result.stdout)
    last_line = result.stdout.strip().rpartition("\n")[2]
    if result.returncode not in (0, 1):
        report_error = pytest.skip if bug_id in CASES["open_bug_ids"] else pytest.fail
        report_error(f"{command} has no verdict: exit_status={result.returncode}: {last_line}")
    assert result.returncode == 0, last_line


def test_each_script_and_each_listed_bug_has_a_case():
    scripts = {command.split()[0] for commands in CASES["commands"].values() for command in commands}
    assert scripts == {str(path.relative_to(SCRIPT_DIRECTORY))
                       for path in SCRIPT_DIRECTORY.glob("*/*-*") if os.access(path, os.X_OK)}
    assert {*CASES["open_bug_ids"], *CASES["ci_bug_ids"]} <= CASES["commands"].keys()
