"""Status reports each condition with its cause and its remedy, and clears it after the repair."""

import time
from contextlib import ExitStack
from http.client import HTTPConnection

from conditions import join_through_primary, raise_quota_alarm, run_duplicate_process
from deployment import NODES, get_node_status, wait_until
from node_faults import stall_disk


def wait_for_problem(deployment, kind, *texts):
    return deployment.wait_for_status(lambda status: any(
        problem["kind"] == kind and all(text in problem["description"] + problem["action"] for text in texts)
        for problem in status["problems"]))


def wait_until_healthy(deployment):
    deployment.wait_for_status(
        lambda status: status["writable"] and status["can_fail_over"] and not status["problems"])


def get_response(deployment, node, path):
    connection = HTTPConnection("127.0.0.1", deployment.base_port + 2 * NODES.index(node) + 1)
    connection.request("GET", path)
    with connection.getresponse() as response:
        return response.status, response.read().decode()


def test_suspicion_timeout_is_within_its_bounds(deployment):
    deployment.start_cluster()
    deployment.wait_until_synchronized()
    assert all(0.035 < node["suspicion_timeout_seconds"] <= 0.25 for node in deployment.get_status()["nodes"])


def test_failover_is_not_fast_with_a_long_suspicion_timeout(deployment):
    deployment.start_cluster("--set=failure_timeout=700ms")
    assert deployment.get_status()["fast_failover"] is False


def test_failover_is_fast_with_a_short_suspicion_timeout(deployment):
    deployment.start_cluster("--set=failure_timeout=90ms")
    deployment.wait_for_status(lambda status: status["fast_failover"])


def test_node_with_other_settings_is_named(deployment):
    deployment.start_cluster()
    spare = deployment.wait_until_synchronized()["spare"]
    deployment.kill_node(spare)
    deployment.start_node(spare, "--set=max_commit_bytes=1KiB")
    wait_for_problem(deployment, "settings_differ", f'{spare} has max_commit_bytes="1KiB"', "cluster.toml")
    deployment.kill_node(spare)
    deployment.start_node(spare)
    wait_until_healthy(deployment)


def test_problem_of_etcd_clears_can_fail_over_and_has_a_metric(deployment):
    deployment.start_cluster()
    with raise_quota_alarm(deployment):
        assert not wait_for_problem(deployment, "cannot_fail_over", "reports etcd_full")["can_fail_over"]
        sample = 'rwal_problem{kind="etcd_full"} 1'
        wait_until(lambda: sample in get_response(deployment, "n1", "/metrics")[1])
    wait_until_healthy(deployment)
    assert "etcd_full" not in get_response(deployment, "n1", "/metrics")[1]


def test_expired_certificate_of_the_standby_clears_can_fail_over(deployment):
    deployment.start_cluster("--tls", "--set=failure_timeout=2s")
    name = f"cluster/certs/{deployment.wait_until_synchronized()['standby']}"
    certificate_path = deployment.directory / f"{name}.crt"
    valid_certificate = certificate_path.read_text()
    # Only `openssl ca` accepts a validity of less than a day.
    (deployment.directory / "index").touch()
    (deployment.directory / "ca.conf").write_text(
        "[test]\ndatabase=index\nserial=serial\npolicy=policy\ncopy_extensions=copy\n[policy]\n")
    end_time = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + 10))
    for command in (f"x509 -x509toreq -copy_extensions copy -in {name}.crt -key {name}.key -out request",
                    "ca -batch -config ca.conf -name test -rand_serial -md sha256 -preserveDN -notext "
                    "-outdir . -cert cluster/certs/ca.crt -keyfile cluster/certs/ca.key -in request "
                    f"-enddate {end_time} -out {name}.crt"):
        deployment.run_program("openssl", *command.split())
    assert not wait_for_problem(deployment, "cannot_fail_over", "certificate_expired")["can_fail_over"]
    certificate_path.write_text(valid_certificate)
    wait_until_healthy(deployment)


def test_stall_of_all_disks_clears_writable_and_readiness(deployment):
    deployment.start_cluster()
    roles = deployment.wait_until_synchronized()
    with ExitStack() as stalls:
        for role in "spare", "standby", "primary":
            stalls.enter_context(stall_disk(deployment, roles[role]))
        status = wait_for_problem(deployment, "commits_stalled", "the disk of")
        assert not status["writable"] and not status["can_fail_over"]
        wait_until(lambda: all(get_response(deployment, node, "/readyz")[0] == 503 for node in NODES))
    wait_until_healthy(deployment)


def test_second_process_with_the_same_name_is_rejected_and_reported(deployment):
    deployment.start_cluster("--set=failure_timeout=2s")
    spare = deployment.wait_until_synchronized()["spare"]
    address = get_node_status(deployment.get_status(), spare)["address"]
    with run_duplicate_process(deployment, spare):
        wait_for_problem(deployment, "duplicate_node", f"address={address} is in use", "stop one")
        assert all(deployment.get_status()["can_fail_over"] for _ in range(10))
    wait_until_healthy(deployment)


def test_standby_that_lists_only_the_primary_can_fail_over(deployment):
    deployment.start_cluster()
    primary = deployment.wait_until_synchronized()["primary"]
    with join_through_primary(deployment, becomes_standby=True):
        wait_until_healthy(deployment)
        deployment.kill_node(primary)
        deployment.append_records(["after"])
