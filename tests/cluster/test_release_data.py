"""Opens what releases 0.1 to 0.3 wrote. fixtures/create_release_fixture.py describes the data."""

import json
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from deployment import ETCD_PORT_OFFSET, NODES, parse_json_lines
from engine_instances import check_wallet, start_wallet
from etcd_control import delete_record, write_record
from node_faults import restart_all_nodes, wipe_disk
from release_data import append_until_recycled, query_log_state, read_commit_digests

FIXTURE_DIRECTORY = Path(__file__).with_name("fixtures")
with_each_release = pytest.mark.parametrize("release", ["0.1", "0.2", "0.3"])
with_release_0_1 = pytest.mark.parametrize("release", ["0.1"])
with_release_0_2_or_later = pytest.mark.parametrize("release", ["0.2", "0.3"])


@pytest.fixture
def expected(deployment, release):
    """Unpacks the fixture, starts etcd with its record, and returns the answers that `release` gave."""
    etcd_port = deployment.base_port + ETCD_PORT_OFFSET
    etcd_url = f"http://127.0.0.1:{etcd_port}"
    deployment.start_process(
        "etcd", f"--listen-client-urls={etcd_url}", f"--advertise-client-urls={etcd_url}",
        f"--listen-peer-urls=http://127.0.0.1:{etcd_port + 1}", stderr=subprocess.DEVNULL)
    subprocess.check_call(["tar", "--extract", f"--file={FIXTURE_DIRECTORY}/release-{release}.tar.zst"],
                          cwd=deployment.directory)
    addresses = {node: f"127.0.0.1:{deployment.base_port + 2 * index}" for index, node in enumerate(NODES)}
    record = json.loads((deployment.directory / "etcd-record.json").read_text())
    # A member at another port than the recorded one counts as a copy, and does not start.
    for node in record.get("member_addresses", {}):
        record["member_addresses"][node] = addresses[node]
    write_record(deployment, record)
    deployment.config_path.write_text("\n".join([
        'log_budget = "256MiB"', "allow_insecure_network = true", f'etcd.endpoints = ["{etcd_url}"]',
        f'archive_url = "file://{deployment.directory}/archive"',
        *(f'nodes.{node} = {{ rack = "{node}", address = "{addresses[node]}" }}' for node in NODES)]))
    # The fixture of 0.1 has no expiry and no token.
    return {"start_lsn": 1, "commits": {}} | json.loads((deployment.directory / "expected.json").read_text())


def get_last_lsn(expected):
    return expected["start_lsn"] + len(expected["digests"]) - 1


def assert_tokens_prove_their_commits(deployment, expected):
    url = f"file://{deployment.directory}/archive"
    deployment.run_executable("verify", url)
    for commit in expected["commits"].values():
        lsn, digest_options = commit["lsn"], [f"--digest={commit['token']}"]
        if commit["records"] in (["expired"], ["shared"]):
            # These tokens precede the expiry, so they need one that covers it.
            digest_options.append(f"--digest={expected['commits']['restored']['token']}")
        deployment.run_executable("verify", url, *digest_options)
        if lsn < expected["start_lsn"]:
            continue
        result = deployment.run_executable("read", f"--archive={url}", *digest_options, "--show-time",
                                           f"--from={lsn}", f"--to={lsn}")
        assert {**json.loads(result.stdout), "token": commit["token"]} == commit


def assert_log_content(deployment, expected):
    deployment.wait_until_synchronized()
    state = query_log_state(deployment, expected["commit_ids"])
    del state["history"][len(expected["state"]["history"]):]
    assert state == expected["state"]
    writers = json.loads(deployment.run_command("writer", "list", "--json", "--timeout=60s"))
    assert [writer["writer"] for writer in writers] == expected["writers"]
    digests, last_lsn, branch = expected["digests"], get_last_lsn(expected), f"--log-id={state['log_id']}"
    assert read_commit_digests(deployment, branch, first_lsn=expected["start_lsn"]) == digests
    for node in NODES:
        options = f"--node={node}", f"--to={last_lsn}", branch
        assert read_commit_digests(deployment, *options, first_lsn=last_lsn - 9) == digests[-10:]


def assert_intact_directories(deployment, format_version):
    for node in NODES:
        directory = deployment.get_data_directory(node)
        assert f"format_version={format_version}" in deployment.run_executable("inspect", directory).stdout
        deployment.run_executable("verify", directory)


@with_release_0_1
def test_status_advises_no_override_while_the_live_log_is_archived_again(deployment, expected):
    def is_archived(status):
        kinds = [problem["kind"] for problem in status["problems"]]
        assert "archive_stalled" in kinds or "override" not in json.dumps(status["problems"])
        return status["writable"] and status["archived_lsn"] == len(expected["digests"]) and not kinds

    for node in NODES:
        deployment.start_node(node)
    deployment.wait_for_status(is_archived)


@with_each_release
def test_reads_writes_and_recycles_a_log_of_an_earlier_release(deployment, release, expected):
    assert expected["first_lsn"] > expected["start_lsn"], "the first commits must exist only in the archive"
    assert [kind for kind, _ in expected["state"]["outcomes"]] == ["confirmed", "refused"] * 2
    assert_intact_directories(deployment, format_version=1 if release == "0.1" else 2)
    for node in NODES:
        deployment.start_node(node)
    assert_log_content(deployment, expected)
    assert deployment.run_command("upgrade", "--timeout=60s") == (
        f"raised format_version from {3 if release == '0.3' else 2} to 4\n")

    expected["digests"] += append_until_recycled(deployment, get_last_lsn(expected))
    restart_all_nodes(deployment)
    assert_log_content(deployment, expected)
    for node in NODES:
        deployment.kill_node(node)
    assert_intact_directories(deployment, format_version=2)
    assert_tokens_prove_their_commits(deployment, expected)


@with_each_release
def test_crashes_during_the_first_start_lose_nothing(deployment, expected):
    """Format1UpgradeTest fails each write of one directory in turn. This also covers etcd and the archive."""
    for exponent in range(14):
        for node in NODES:
            deployment.start_node(node)
        time.sleep(0.004 * 1.5**exponent)
        for node in NODES:
            deployment.kill_node(node)
    for node in NODES:
        deployment.start_node(node)
    spare = deployment.wait_until_synchronized()["spare"]
    # The new primary receives the state and the old batches over the network.
    with wipe_disk(deployment, spare):
        pass
    deployment.wait_until_synchronized()
    deployment.run_command("switchover", f"--to={spare}", "--timeout=60s")
    assert_log_content(deployment, expected)
    assert_tokens_prove_their_commits(deployment, expected)


@with_release_0_1
def test_unused_configured_addresses_do_not_show_that_a_log_of_release_0_1_is_stopped(deployment, expected):
    for command in ("recover",), ("restore", "--set=log_name=drill", "--set=nodes.n1.data_directory=drill"):
        output = deployment.run_command(*command, "--node=n1", expected_status=1)
        assert "address is not recorded" in output and "--assume-stopped" in output


@with_release_0_2_or_later
def test_wallet_and_time_search_continue_on_a_log_of_release_0_2(deployment, expected):
    for node in NODES:
        deployment.start_node(node)
    deployment.wait_until_synchronized()
    commits = expected["commits"]
    assert commits["reset"]["time"] < commits["ahead"]["time"]
    assert "wrong time server" in deployment.run_command("history", "--timeout=60s")
    for record in "shared", "restored", "ahead", "reset":
        output = deployment.run_command("read", f"--from-time={commits[record]['time']}", "--timeout=60s",
                                        f"--to={commits['reset']['lsn']}")
        assert [record] in [commit["records"] for commit in parse_json_lines(output)]

    for name in "ab":
        check_wallet(deployment, f"{name}.db")
        instance = start_wallet(deployment, f"new-{name}", database=f"{name}.db")
        instance.wait_for_results()
        assert instance.stop_load()["refused_count"] == 0
        check_wallet(deployment, f"{name}.db")
        deployment.run_command("upgrade", "--timeout=60s")
    # A database at another path is a new instance, which must not move the consumers of 0.2.
    consumers = {entry["consumer"]: entry["lsn"] for entry in deployment.get_status()["consumers"]}
    assert expected["state"]["consumers"].items() < consumers.items()


@with_each_release
@pytest.mark.parametrize("has_token", [False, True])
def test_restores_from_an_archive_of_an_earlier_release(deployment, release, expected, has_token):
    options = [f"--assume-stopped={node}" for node in NODES]
    if has_token:
        archive_option = f"--archive=file://{deployment.directory}/archive"
        options += ["--digest", deployment.run_executable("archive", "digest", archive_option).stdout]
    for node in NODES:
        shutil.rmtree(deployment.get_data_directory(node))
    delete_record(deployment)
    output = deployment.run_command("restore", "--node=n1", *options)
    # The fixture of 0.1 has no expiry.
    assert ("not covered by the token" in output) == (has_token and release != "0.1")
    for node in NODES:
        deployment.start_node(node)
    deployment.wait_until_synchronized()
    status = deployment.get_status()
    assert status["commit_lsn"] >= expected["first_lsn"]
    digests = read_commit_digests(deployment, f"--log-id={status['log_id']}", first_lsn=expected["start_lsn"])
    assert digests == expected["digests"][:status["commit_lsn"] + 1 - expected["start_lsn"]]
    assert "early" in [consumer["consumer"] for consumer in status["consumers"]]
