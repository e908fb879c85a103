"""`rwal log create` and its refusals."""

import subprocess

from deployment import TIMEOUT_SECONDS, wait_until
from many_logs import append_to_log, create_logs, get_cluster_status, list_catalog_keys, list_logs


def test_cluster_with_one_log_lists_it_and_has_no_catalog(deployment):
    deployment.start_cluster()
    deployment.append_records(["first"])
    status = deployment.wait_for_status(lambda status: status["can_fail_over"])
    log = list_logs(deployment)["default"]
    assert all(log[key] == status[key] for key in ("log_id", "primary", "standbys", "commit_lsn"))
    assert log["replicas"] == ["n1", "n2", "n3"]
    assert get_cluster_status(deployment)["log_count"] == 1
    assert list_catalog_keys(deployment) == []


def test_refused_request_creates_none_of_its_logs(deployment):
    deployment.start_cluster("--set=node_budget=256MiB")
    for arguments, expected_status, expected_message in [
        (["a/b"], 2, "must have 1 to 64 letters"),
        ([""], 2, "must have 1 to 64 letters"),
        (["valid"], 2, "has log_name=valid twice"),
        (["default"], 1, "is the cluster's initial log"),
        (["--budget=1MB"], 2, "outside the range"),
        (["--primary-rack=moon"], 2, "no active node is in primary_rack=moon"),
        ([f"log-{number}" for number in range(2000)], 1, "raise node_budget or add nodes"),
    ]:
        assert expected_message in create_logs(deployment, "valid", *arguments,
                                               expected_status=expected_status)
    assert list_catalog_keys(deployment) == []
    assert "not_found" in deployment.run_command("read", "--log=valid", "--timeout=60s", expected_status=1)


def test_offline_commands_refuse_unknown_log(deployment):
    deployment.start_cluster()
    for command in ["recover", "--node=n1"], ["reinstate"]:
        assert "has no log" in deployment.run_command(*command, "--log=other", expected_status=1)
    assert "only on the initial log" in deployment.run_command("archive", "init", "--log=other",
                                                               expected_status=2)


def test_creation_is_refused_until_upgrade(deployment):
    deployment.start_cluster("--format-version=3")
    assert "run `rwal upgrade`" in create_logs(deployment, "second", expected_status=1)
    assert list_catalog_keys(deployment) == []
    assert not any(deployment.config_path.parent.glob("n?/catalog"))
    deployment.run_command("upgrade", "--timeout=60s")
    create_logs(deployment, "second")


def test_concurrent_and_repeated_commands_create_one_log(deployment):
    deployment.start_cluster()
    commands = [deployment.start_process(
        deployment.executable, "log", "create", "shared", f"own-{index}", "--timeout=60s",
        f"--servers=127.0.0.1:{deployment.base_port + 2 * index}", stdout=subprocess.PIPE, text=True)
        for index in range(3)]
    lines = {command.communicate(timeout=TIMEOUT_SECONDS)[0].splitlines()[0] for command in commands}
    assert lines == {create_logs(deployment, "shared").strip()}
    assert set(list_logs(deployment)) == {"default", "shared", "own-0", "own-1", "own-2"}
    assert "already exists with" in create_logs(deployment, "shared", "--budget=1GB", expected_status=1)


def test_names_that_differ_in_letter_case_have_separate_archives(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    create_logs(deployment, "wallet", "Wallet")
    names = "default", "wallet", "Wallet"
    for name in names:
        append_to_log(deployment, name, name)
    for name in names:
        wait_until(lambda: name in deployment.run_command("read", f"--archive={file_url}", f"--log={name}",
                                                          expected_status=None), interval_seconds=0.25)
        assert deployment.read_records(f"--archive={file_url}", f"--log={name}") == [name]
    assert deployment.read_records(f"--archive={file_url}") == ["default"]
    deployment.run_executable("verify", file_url, "--log=Wallet")
    assert "no log with" in deployment.run_executable("verify", file_url, "--log=WALLET",
                                                      expected_status=1).stderr

    log_id = list_logs(deployment)["wallet"]["log_id"]
    assert "cannot be replaced in place" in deployment.run_command(
        "restore", "--node=n1", f"--log-id={log_id}", "--set=log_name=copy",
        "--set=nodes.n1.data_directory=copy",
        expected_status=2)
    append_to_log(deployment, "wallet", "later")
