"""`rwal log create` and its refusals."""

from many_logs import create_logs, get_cluster_status, list_catalog_keys, list_logs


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
        assert expected_message in create_logs(deployment, "valid", *arguments, expected_status=expected_status)
    assert list_catalog_keys(deployment) == []
    assert "not_found" in deployment.run_command("read", "--log=valid", "--timeout=60s", expected_status=1)


def test_offline_commands_refuse_another_log(deployment):
    deployment.start_cluster()
    for command in ["recover", "--node=n1"], ["restore", "--node=n1"], ["reinstate"]:
        assert "only on the initial log" in deployment.run_command(*command, "--log=other", expected_status=2)
