"""Commands that would give a wrong answer with exit status 0 after a mistake of the operator."""

import shutil

import pytest

from certificates import CERTIFICATES, issue_certificate, run_client
from deployment import NODES, get_node_status, parse_json_lines, wait_until
from engine_instances import WALLET
from etcd_control import delete_record
from test_one_history import list_other_site, start_nodes


def test_init_is_refused_beside_the_archived_history_of_the_same_name(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    delete_record(deployment)
    refusal = deployment.run_command("init", expected_status=1)
    assert "rwal etcd rebuild" in refusal and "rwal restore" in refusal
    assert "ends at lsn=1" in deployment.run_command("restore", "--node=n1", "--dry-run")
    deployment.run_command("init", "--set=log_name=bonus")


def test_rebuild_does_not_give_the_record_to_copies_of_a_running_log(deployment):
    deployment.start_cluster()
    deployment.append_records(["first"])
    deployment.kill_nodes()
    for node in NODES:
        shutil.copytree(deployment.get_data_directory(node), deployment.get_data_directory(f"other-{node}"))
    originals = start_nodes(deployment)
    deployment.append_records(["second"])
    delete_record(deployment)
    start_nodes(deployment, *list_other_site(deployment))

    def is_rebuild_refused():
        output = deployment.run_command("etcd", "rebuild", *list_other_site(deployment), expected_status=1)
        return "may be a copy" in output

    wait_until(is_rebuild_refused)
    for process in originals.values():
        process.kill()
    wait_until(lambda: "rebuilt" in deployment.run_command("etcd", "rebuild", *list_other_site(deployment),
                                                           expected_status=None))


def test_offline_read_fails_if_the_archive_ends_before_the_period_does(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    result = deployment.run_executable("read", f"--archive={file_url}", "--to-time=2200-01-01T00:00:00Z",
                                       expected_status=1)
    assert [commit["records"] for commit in parse_json_lines(result.stdout)] == [["first"]]
    assert "commits after lsn=1 may" in result.stderr


@pytest.mark.parametrize("command", [
    "rwal status", "rwal init", "rwal-wallet audit --database=a.db",
    "rwal-wallet load --database=a.db --rate=1 --duration=1s", "rwal-rocksdb list --directory=a --instance=a",
    "rwal-rocksdb load --directory=a --instance=a --duration=1s"])
def test_config_option_wins_over_the_environment(deployment, monkeypatch, command):
    monkeypatch.setenv("RWAL_CONFIG", "production.toml")
    program, *arguments = command.split()
    for options, expected_path in ([], "production.toml"), (["--config=drill.toml"], "drill.toml"):
        result = deployment.run_program(WALLET.with_name(program), *arguments, *options, expected_status=2)
        assert f"cannot read configuration file {expected_path}" in result.stderr


def test_node_add_of_a_removed_node_fails_without_a_primary(deployment):
    deployment.start_cluster()
    roles = deployment.wait_until_synchronized()
    node, members = roles["spare"], (roles["primary"], roles["standby"])
    address = f"127.0.0.1:{deployment.base_port + 2 * NODES.index(node)}"
    add_node = ("node", "add", f"--node={node}", f"--address={address}")
    deployment.run_command("node", "remove", f"--node={node}", "--timeout=60s")
    for member in members:
        deployment.kill_node(member)
        assert "was removed" in deployment.run_command(*add_node, "--timeout=300ms", expected_status=1)
    for member in members:
        deployment.start_node(member)
    assert "added" in deployment.run_command(*add_node, "--timeout=60s")
    # The only surviving node must have received the record that added it.
    deployment.append_records(["first"])
    deployment.wait_for_status(lambda status: get_node_status(status, node)["durable_lsn"] == 1)
    deployment.kill_nodes(members)
    assert "etcd now records" in deployment.run_command(*add_node, "--timeout=300ms")


def test_authority_of_etcd_signs_no_certificate_of_a_log(deployment):
    deployment.run_executable("certs", "init", "--directory=certs")
    for role in "write", "etcd":
        result = deployment.run_executable("certs", "issue", "--directory=certs/etcd/", f"--role={role}",
                                           "--name=engine", expected_status=2)
        assert "pass its parent directory" in result.stderr
    assert not list(deployment.directory.rglob("engine.*"))


def test_certs_issue_replaces_only_the_files_of_the_same_identity(deployment):
    def read_files():
        return {path.name: path.read_bytes() for path in directory.glob("engine.*")}

    def assert_refused(options, expected_message):
        previous_files = read_files()
        result = deployment.run_executable("certs", "issue", f"--directory={directory}", "--name=engine",
                                           *options.split(), expected_status=1)
        assert expected_message in result.stderr and read_files() == previous_files

    directory = deployment.directory / CERTIFICATES
    deployment.run_executable("certs", "init", f"--directory={directory}")
    issue_certificate(deployment, "write", "engine", "--log-name=wallet")
    for options in ("--role=write --log-name=bonus", "--role=write --log-name=Wallet", "--role=write",
                    "--role=admin --log-name=wallet"):
        assert_refused(options, 'belong to subject="O=wallet, OU=write, CN=engine"')

    original_files = read_files()
    issue_certificate(deployment, "write", "engine", "--log-name=wallet", "--days=30")
    assert all(read_files()[name] != content for name, content in original_files.items())

    (directory / "engine.crt").write_text("invalid")
    assert_refused("--role=write --log-name=wallet", "an unknown subject")
    (directory / "engine.crt").unlink()
    assert_refused("--role=write --log-name=wallet", "an unknown subject")


def test_error_for_a_wrong_pem_file_names_the_expected_content(deployment):
    deployment.run_executable("certs", "init", f"--directory={CERTIFICATES}")
    issue_certificate(deployment, "read", "a")
    for files, expected_content in (
        (("a.key", "a.crt", "a.key"), "PEM certificates"),
        (("ca.crt", "a.key", "a.crt"), "a PEM certificate"),
        (("ca.crt", "a.crt", "ca.key"), f"the unencrypted PEM key of certificate_file={CERTIFICATES}/a.crt"),
    ):
        options = [f"--tls-{option}={CERTIFICATES}/{file}"
                   for option, file in zip(("ca", "certificate", "key"), files)]
        assert f"expected {expected_content}" in run_client(deployment, "read", options, expected_status=2)


def test_unrelated_logs_in_one_store_are_not_reported_as_a_fork(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.run_command("init", "--set=log_name=bonus")
    message = deployment.run_executable("verify", file_url, expected_status=2).stderr
    assert "several logs; --log-id" in message and 'log_name="bonus"' in message
