"""One scenario for all bindings, which share a cluster. python_driver.py defines the commands."""

import json
import signal
import subprocess

import pytest

import rwal
from binding_programs import (JAVA_TEST_OPTIONS, LANGUAGES, build_go_program, get_java_command,
                              get_python_command)
from certificates import CERTIFICATES, issue_certificate, run_openssl
from deployment import NODES, TIMEOUT_SECONDS, wait_until

START = f"{0:016x}:0"
LOG_BUDGET = 256 * 2**20


class Driver:
    def __init__(self, deployment, language):
        go_path = deployment.directory / "driver"
        command = {
            "go": lambda: build_go_program("./internal/conformance", go_path, "-race"),
            "java": lambda: get_java_command("ConformanceDriver", *JAVA_TEST_OPTIONS),
            "python": lambda: get_python_command("tests/bindings/python_driver.py")}[language]()
        self.language = language
        self.process = deployment.start_process(
            "env", "GORACE=halt_on_error=1", "PYTHONUTF8=1", *command, stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, encoding="utf-8", bufsize=1)

    def __repr__(self):
        return self.language

    def send_command(self, command, *arguments, timeout=TIMEOUT_SECONDS):
        print(command, round(timeout * 1000), *arguments, sep="\t", file=self.process.stdin)

    def receive_answer(self):
        answer = self.process.stdout.readline()
        assert answer, f"the driver of language={self.language} has exited"
        return answer.rstrip("\n")

    def call(self, *words, **options):
        self.send_command(*words, **options)
        return self.receive_answer()

    def expect(self, *words, answer="ok"):
        assert self.call(*words) == answer, (self, str(words)[:200])

    def commit_record(self, writer, record):
        """Returns the position."""
        kind, position = self.call("commit", writer, record).split()
        assert kind == "confirmed", (self, position)
        return position


@pytest.fixture
def drivers(deployment):
    return [Driver(deployment, language) for language in LANGUAGES]


def open_default_log(deployment, drivers):
    for driver in drivers:
        driver.expect("connect", deployment.config_path)
        driver.expect("open", "default")
        driver.expect("writer", "w", "")


def check_commits_and_checkpoints(driver):
    driver.expect("create", driver.language, LOG_BUDGET)
    driver.expect("create", driver.language, LOG_BUDGET)
    driver.expect("create", driver.language, 2 * LOG_BUDGET, answer="error already_exists")
    log_id = driver.call("end").removesuffix(":0")
    assert f"{driver.language}={log_id}/3" in driver.call("logs").split(",")
    driver.expect("writer", "w", "")
    driver.expect("commit", "w", "a", "", "\0\N{GAME DIE}", answer=f"confirmed {log_id}:1")
    driver.expect("pipeline", "w", "b", "c", answer=f"confirmed {log_id}:2,confirmed {log_id}:3")
    driver.expect("read", START, 2, answer=f"{log_id}:1=a++\0\N{GAME DIE},{log_id}:2=b")
    driver.expect("read", f"{log_id}:2", 3, answer=f"{log_id}:3=c")
    driver.expect("read", f"{log_id}:3", 3, answer="")
    driver.expect("checkpoint", "caf\N{LATIN SMALL LETTER E WITH ACUTE}", f"{log_id}:1")
    driver.expect("consumers", answer=f"caf\N{LATIN SMALL LETTER E WITH ACUTE}={log_id}:1")
    driver.expect("remove", "caf\N{LATIN SMALL LETTER E WITH ACUTE}")
    driver.expect("consumers", answer="")
    return log_id


def check_bad_arguments(driver, log_id):
    driver.expect("open", "absent", answer="error not_found")
    for words in (("create", "../a b", LOG_BUDGET), ("open", "a\0b"), ("writer", "x", "a\0b"),
                  ("checkpoint", "consumer", f"{log_id}:99"), ("checkpoint", "consumer", f"{0:016x}:1"),
                  ("resolve", "malformed", f"{log_id}:0")):
        driver.expect(*words, answer="error invalid_argument")
    driver.expect("check", f"{1:016x}:1", answer="error log_mismatch")
    driver.expect("commit", "w", answer="refused invalid_argument")
    driver.expect("commit", "w", "x" * (2**24 + 1), answer="refused too_large")
    driver.expect("end", answer=f"{log_id}:3")


def check_fencing(driver, log_id):
    driver.expect("writer", "old", "wallet")
    driver.expect("commit", "old", "d", answer=f"confirmed {log_id}:4")
    driver.expect("writer", "new", "wallet")
    driver.expect("commit", "old", "lost", answer="refused writer_fenced")
    driver.expect("writer-checkpoint", "old", "wallet", f"{log_id}:4", answer="error writer_fenced")
    driver.expect("writer-checkpoint", "new", "wallet", f"{log_id}:4")
    driver.expect("commit", "new", answer="refused invalid_argument")
    driver.expect("commit", "new", "lost", answer="refused predecessor_failed")
    driver.expect("reset", "new", answer=f"{log_id}:4")
    driver.expect("commit", "new", "e", answer=f"confirmed {log_id}:5")
    driver.expect("close", "new")
    assert driver.call("commit", "new", "lost") in ("refused closed", "error closed")


def check_full_log(drivers):
    """The drivers share one log, which the consumer `wallet` retains."""
    record = "x" * 500_000
    for driver in drivers:
        driver.expect("open", drivers[0].language)
        driver.expect("writer", "w", "")
        while (answer := driver.call("commit", "w", record)).startswith("confirmed"):
            assert int(answer.split(":")[1]) < LOG_BUDGET / len(record) + 10
        assert answer == "refused log_full", driver
    drivers[0].expect("checkpoint", "wallet", drivers[0].call("end"))
    for driver in drivers:
        wait_until(lambda: driver.call("commit", "w", record).startswith("confirmed"))
        wait_until(lambda: driver.call("read", START, 1) == "error trimmed")


class EmptyEngine:
    def load_checkpoint(self):
        return rwal.Position()

    def save_checkpoint(self, position):
        pass


def check_discovery(deployment, drivers):
    open_default_log(deployment, drivers)
    for driver in drivers:
        driver.expect("active", "engine", answer="none")
    options = rwal.EngineOptions(name="engine", instance="a", address="host:1", timeout=TIMEOUT_SECONDS,
                                 lease_timeout=60)
    client_options = rwal.ClientOptions(config_path=deployment.config_path)
    with (rwal.Client.connect(client_options, TIMEOUT_SECONDS) as client,
          client.start_engine_host(EmptyEngine(), options) as host):
        host.take_over()
        wait_until(lambda: all(driver.call("active", "engine") == "a@host:1" for driver in drivers))


def check_revocation(deployment, drivers, deny_list_path):
    issue_certificate(deployment, "write", "revoked")
    paths = [f"{CERTIFICATES}/{name}" for name in ("ca.crt", "revoked.crt", "revoked.key")]
    for driver in drivers:
        driver.expect("connect", deployment.config_path, *paths)
        driver.expect("open", "default")
        driver.expect("writer", "w", "")
        driver.commit_record("w", "before")
    deny_list_path.write_text(run_openssl(deployment, "x509 -noout -serial -in revoked.crt"))
    for words, expected in ((("commit", "w", "after"), "refused permission_denied"),
                            (("connect", deployment.config_path, *paths), "error permission_denied")):
        def are_all_denied():
            for driver in drivers:
                driver.send_command(*words, timeout=1)
            return {driver.receive_answer() for driver in drivers} == {expected}

        wait_until(are_all_denied)


def test_logs_writers_and_certificates(deployment, drivers):
    deny_list_path = deployment.directory / "denied.txt"
    deny_list_path.touch()
    deployment.start_cluster("--tls", "--set=node_budget=512MiB", f"--set=deny_list_file={deny_list_path}")
    for driver in drivers:
        driver.expect("connect", "absent.toml", answer="error invalid_argument")
        driver.expect("connect", deployment.config_path)
        log_id = check_commits_and_checkpoints(driver)
        check_bad_arguments(driver, log_id)
        check_fencing(driver, log_id)
    check_full_log(drivers)
    check_discovery(deployment, drivers)
    check_revocation(deployment, drivers, deny_list_path)


def check_unknown_outcome(deployment, driver):
    """Without a standby the primary cannot confirm. A commit that the client has not yet sent is refused."""
    for attempt in range(20):
        before = driver.commit_record("w", "before")
        roles = deployment.wait_until_synchronized()
        deployment.signal_nodes(signal.SIGSTOP, roles["standby"], roles["spare"])
        record = f"unknown-{driver}-{attempt}"
        kind, commit_id = driver.call("commit", "w", record, timeout=0.5).split()
        deployment.signal_nodes(signal.SIGCONT, roles["standby"], roles["spare"])
        assert kind in ("unknown", "refused"), driver
        if kind == "unknown":
            kind, position = driver.call("resolve", commit_id, before).split()
            commits = driver.call("read", before, driver.call("end").split(":")[1])
            assert (kind, commits) in (("confirmed", f"{position}={record}"), ("refused", "")), driver
            return
    raise AssertionError(f"language={driver} got no unknown outcome")


def check_failover(deployment, drivers):
    """The commits are in flight to a stopped primary, and arrive once and in order."""
    before = drivers[0].call("end")
    primary = deployment.wait_until_synchronized()["primary"]
    deployment.signal_nodes(signal.SIGSTOP, primary)
    records = {driver: [f"{driver}-{index}" for index in range(200)] for driver in drivers}
    for driver in drivers:
        driver.send_command("pipeline", "w", *records[driver])
    expected_commits = {}
    for driver in drivers:
        positions = [answer.removeprefix("confirmed ") for answer in driver.receive_answer().split(",")]
        lsns = [int(position.split(":")[1]) for position in positions]
        assert lsns == sorted(lsns), driver
        expected_commits |= {lsn: f"{position}={record}"
                             for lsn, position, record in zip(lsns, positions, records[driver], strict=True)}
    deployment.signal_nodes(signal.SIGCONT, primary)
    for driver in drivers:
        commits = driver.call("read", before, driver.call("end").split(":")[1]).split(",")
        assert commits == [expected_commits[lsn] for lsn in sorted(expected_commits)]


def check_fork(deployment, drivers):
    """A recovery from n3 loses one commit, and a new branch reuses its lsn."""
    shared_position = drivers[0].call("end")
    last_lsn = int(shared_position.split(":")[1])
    # The next batch tells each node durably that the commits are committed.
    drivers[0].expect("checkpoint", "consumer", shared_position.replace(f":{last_lsn}", ":0"))
    deployment.wait_for_status(
        lambda status: all(node["durable_lsn"] == last_lsn for node in status["nodes"]))
    deployment.kill_node("n3")
    lost_position = drivers[0].commit_record("w", "lost")
    deployment.kill_nodes(["n1", "n2"])
    deployment.run_command("recover", "--node=n3", f"--accept-loss-after={last_lsn}", "--keep-unverified")
    for node in NODES:
        if node != "n3":
            deployment.get_data_directory(node).rename(deployment.directory / f"old-{node}")
        deployment.start_node(node)
    assert json.loads(deployment.append_records(["new"]))["lsn"] == last_lsn + 1
    new_position = f"{deployment.get_status()['log_id']}:{last_lsn + 1}"
    for driver in drivers:
        driver.send_command("end", timeout=3)
    for driver in drivers:
        if driver.receive_answer() != "error log_mismatch":
            wait_until(lambda: driver.call("end", timeout=3) == "error log_mismatch")
    open_default_log(deployment, drivers)
    for driver in drivers:
        for words in (("check", lost_position), ("read", lost_position, last_lsn + 2),
                      ("checkpoint", "consumer", lost_position)):
            driver.expect(*words, answer="error log_mismatch")
        driver.expect("read", shared_position, last_lsn + 1, answer=f"{new_position}=new")


def test_unknown_outcome_failover_and_fork(deployment, drivers):
    deployment.start_cluster()
    open_default_log(deployment, drivers)
    for driver in drivers:
        check_unknown_outcome(deployment, driver)
    check_failover(deployment, drivers)
    check_fork(deployment, drivers)
