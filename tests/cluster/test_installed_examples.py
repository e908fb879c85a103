"""Builds the tutorial and both example engines outside the checkout, against the installed libraries."""

import json
import os
import re
import shutil
import signal
import subprocess

import pytest

from deployment import BUILD_DIRECTORY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, format_commit_line

# Prints the result of a withdrawal that is too high only for the stale total of a fenced instance.
FENCED_WITHDRAWAL_SOURCE = """
#define main run_tutorial
#include "counter.cpp"
#undef main

int main() {
  const auto timeout = std::chrono::minutes(1);
  const auto options = rwal::load_client_options("cluster/cluster.toml").value();
  const auto client = rwal::Client::connect(options, timeout);
  const auto start_active_host = [&](Counter& counter, const char* instance) {
    auto host = rwal::EngineHost::start(
        client.value(), counter, {"counter", instance, "counter/1", timeout, timeout}).value();
    if (!host.take_over()) std::abort();
    return host;
  };
  Counter stale("a.checkpoint"), current("b.checkpoint");
  auto fenced = start_active_host(stale, "a");
  auto active = start_active_host(current, "b");
  withdraw_amount(active, current, -1).value();
  const auto result = withdraw_amount(fenced, stale, current.get_total());
  std::cout << (result ? "answered" : rwal::get_error_name(result.error().code));
}
"""


@pytest.fixture
def run_script(deployment, tmp_path, monkeypatch):
    """Returns a function that runs bash in a directory with a cluster, and returns its standard output."""
    prefix = tmp_path / "prefix"
    for component in "client", "load":
        subprocess.check_call(["cmake", "--install", BUILD_DIRECTORY, "--component", component,
                               "--prefix", prefix])
    monkeypatch.setenv("CMAKE_PREFIX_PATH", str(prefix))
    monkeypatch.setenv("CMAKE_GENERATOR", "Ninja")
    monkeypatch.setenv("CMAKE_BUILD_PARALLEL_LEVEL", "3")
    monkeypatch.setenv("CMAKE_CXX_COMPILER_LAUNCHER", "ccache")
    monkeypatch.setenv("CCACHE_BASEDIR", str(tmp_path))
    monkeypatch.setenv("PATH", str(BUILD_DIRECTORY / "bin"), prepend=os.pathsep)
    monkeypatch.setenv("RWAL_CONFIG", str(deployment.config_path))
    deployment.start_cluster()
    (tmp_path / "cluster").symlink_to(deployment.config_path.parent)
    return lambda script: subprocess.check_output(["timeout", "600", "bash", "-ec", script],
                                                  cwd=tmp_path, text=True)


def read_tutorial_blocks(language):
    tutorial = "".join((SOURCE_DIRECTORY / "docs" / page).read_text()
                       for page in ("engine-guide.md", "engines.md"))
    return re.findall(f"```{language}\n(.*?)```", tutorial, re.S)


def split_session(block):
    """Returns the commands and the output of a console block."""
    return "".join(re.findall(r"^\$ (.*\n)", block, re.M)), re.sub(r"^\$ .*\n", "", block, flags=re.M)


def check_counter_with_other_writer(deployment, tmp_path, run_script, initial_total):
    def append_amount(amount):
        deployment.run_command("append", "--timeout=60s", input_text=format_commit_line("counter/1", amount))

    counter = deployment.start_process("env", f"--chdir={tmp_path}", "build/counter", "a", "200",
                                       stdout=subprocess.PIPE, text=True)
    assert any(line.startswith("active") for line in counter.stdout)
    counter.send_signal(signal.SIGSTOP)
    append_amount("5000")
    counter.send_signal(signal.SIGCONT)
    expected_line = f"finished at total={initial_total + 5200}\n"
    assert counter.communicate(timeout=TIMEOUT_SECONDS)[0] == expected_line
    assert run_script("build/counter b 0").endswith(expected_line)


def check_damaged_checkpoint_is_refused(tmp_path, run_script):
    checkpoint = (tmp_path / "a.checkpoint").read_text()
    log_id, lsn, total, checksum = checkpoint.split()
    for content in ("", f"{log_id} {lsn} {total[:-1]}", checkpoint[:-1], f"{log_id} 1 {total} {checksum}",
                    f"{log_id} {lsn} 9{total} {checksum}"):
        (tmp_path / "damaged.checkpoint").write_text(content)
        assert run_script("! build/counter damaged 0 2>&1").startswith("corruption: damaged.checkpoint")


def test_tutorial_prints_what_it_shows(deployment, tmp_path, run_script):
    (tmp_path / "counter.cpp").write_text("".join(read_tutorial_blocks("cpp")))
    (tmp_path / "CMakeLists.txt").write_text("".join(read_tutorial_blocks("cmake")) + """
        add_executable(fenced-withdrawal fenced_withdrawal.cpp)
        target_link_libraries(fenced-withdrawal rwal::rwal)""")
    (tmp_path / "fenced_withdrawal.cpp").write_text(FENCED_WITHDRAWAL_SOURCE)
    restart, failover, backup, rejection, repair = map(split_session, read_tutorial_blocks("console"))

    def run_session(commands, expected_output):
        """Returns the numbers of the output, which may differ from the expected ones."""
        output = run_script(commands)
        assert re.sub(r"\d+", "N", output) == re.sub(r"\d+", "N", expected_output)
        return list(map(int, re.findall(r"\d+", output)))

    assert run_script(restart[0]) == restart[1]
    recovered_total, takeover_total, final_total = run_session(*failover)
    assert 15 <= recovered_total <= takeover_total == final_total - 10
    assert run_script("build/counter a 0").endswith(f"total={final_total}\n")
    check_counter_with_other_writer(deployment, tmp_path, run_script, final_total)
    total = final_total + 5200 + 6
    assert run_session(*backup) == [total, total]

    # A commit for which apply_commit throws leaves no trace in the checkpoint.
    expected_checkpoint = (tmp_path / "a.checkpoint").read_text()
    assert run_session(*rejection) == [deployment.get_status()["commit_lsn"]]
    assert (tmp_path / "a.checkpoint").read_text() == expected_checkpoint
    assert run_session(*repair) == [total + 1]
    check_damaged_checkpoint_is_refused(tmp_path, run_script)
    assert run_script("build/fenced-withdrawal") == "writer_fenced"


@pytest.mark.parametrize("example, options", [("wallet", "--database=a.db --rate=1000"),
                                              ("rocksdb", "--directory=a --instance=a --threads=8")])
def test_example_builds_and_commits(tmp_path, run_script, example, options):
    shutil.copytree(SOURCE_DIRECTORY / "examples" / example, tmp_path / example)
    run_script(f"cmake -S {example} -B build >&2; cmake --build build >&2")
    output = run_script(f"build/rwal-{example} load {options} --duration=500ms --timeout=30s --json")
    report = json.loads(output)
    assert report["confirmed_count"] == report["offered_count"] > 0
