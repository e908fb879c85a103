"""Clients apply the deny list, and a revocation affects only the certificate that it names."""

import json
import time

import pytest

import rwal
from certificates import issue_certificate, run_client, run_openssl
from deployment import TIMEOUT_SECONDS, has_problem, wait_until
from test_access_limits import start_with_deny_list
from test_wallet_server import is_served
from wallet_servers import WalletServer

NODES = ("n1", "n2", "n3")
WALLET_OPTIONS = ("--timeout=60s", "--lease-timeout=10s")
# A lease that a closed connection releases ends at once, so a long timeout hides no such release.
LEASE_TEST_OPTIONS = ("--timeout=60s", "--lease-timeout=30s")
GRANT_OPTION = "--set=writer_certificates.wallet=a,b"


def read_serial_lines(deployment, *names):
    return run_openssl(deployment, *(f"x509 -noout -serial -in {name}.crt" for name in names))


def start_instances(deployment, *active_options):
    active = WalletServer(deployment, "a", *LEASE_TEST_OPTIONS, *issue_certificate(deployment, "write", "a"),
                          *active_options)
    active.wait_for_state("active")
    follower = WalletServer(deployment, "b", *LEASE_TEST_OPTIONS,
                            *issue_certificate(deployment, "write", "b"))
    follower.wait_for_state("following")
    wait_until(lambda: list_instances(deployment, "following"))
    return active, follower


def list_instances(deployment, state):
    status = deployment.wait_for_status(lambda status: status.get("engines"))
    return [instance for instance in status["engines"][0]["instances"] if instance["state"] == state]


def wait_for_active_instance(deployment, previous_instance=None):
    """Returns the active instance once its lease connection is not that of `previous_instance`."""
    instances = []

    def has_new_connection():
        instances[:] = list_instances(deployment, "active")
        return instances and instances[0]["client_address"] != (previous_instance or {}).get("client_address")

    wait_until(has_new_connection)
    return instances[0]


def test_client_rejects_the_nodes_of_its_own_deny_list(deployment):
    deployment.start_cluster("--tls")
    path = deployment.directory / "client-denied.txt"
    config_path = deployment.config_path.with_name("client.toml")
    config_path.write_text(f"deny_list_file = {json.dumps(str(path))}\n{deployment.config_path.read_text()}")
    options = rwal.ClientOptions(config_path=config_path)
    path.touch()
    with rwal.Client.connect(options, TIMEOUT_SECONDS) as client:
        def is_primary_rejected():
            try:
                client.get_commit_lsn()
            except rwal.Error as error:
                return "revoked" in str(error)
            return False

        assert client.get_commit_lsn(TIMEOUT_SECONDS) == 0
        path.write_text("invalid\n" + read_serial_lines(deployment, *NODES))
        wait_until(is_primary_rejected)

    result = deployment.run_executable("read", f"--config={config_path}", "--timeout=60s", expected_status=1)
    assert "deny_list_file: certificate revoked" in result.stderr and "line 1 is not" in result.stderr
    with pytest.raises(rwal.Error, match="permission_denied.*revoked"):
        rwal.Client.connect(rwal.ClientOptions(config_path=deployment.config_path, deny_list_file=path),
                            TIMEOUT_SECONDS)
    path.unlink()
    with pytest.raises(rwal.Error, match="invalid_argument.*cannot load deny_list_file"):
        rwal.Client.connect(options, TIMEOUT_SECONDS)


def test_serial_number_with_expiry_time_revokes_one_of_two_certificates(deployment):
    path = start_with_deny_list(deployment)
    options = {name: issue_certificate(deployment, "write", name) for name in ("old", "new")}
    for name, days in ("old", 90), ("new", 91):
        run_openssl(deployment, f"x509 -x509toreq -in {name}.crt -key {name}.key -out csr",
                    f"x509 -req -in csr -CA ca.crt -CAkey ca.key -days {days} -set_serial 7 -out {name}.crt")
    address = WalletServer(deployment, "a", *WALLET_OPTIONS).wait_for_state("active")
    fields = run_openssl(deployment, "x509 -noout -serial -enddate -dateopt iso_8601 -in old.crt")
    path.write_text("\t".join(fields.splitlines()))
    wait_until(lambda: not is_served(deployment, address, "old"))
    wait_until(lambda: "revoked" in run_client(deployment, "history", options["old"], expected_status=None))
    assert is_served(deployment, address, "new")
    run_client(deployment, "history", options["new"])


def test_active_instance_keeps_its_lease_when_its_previous_certificate_is_revoked(deployment):
    path = start_with_deny_list(deployment, GRANT_OPTION)
    active, follower = start_instances(deployment)
    instance = wait_for_active_instance(deployment)
    serial_line = read_serial_lines(deployment, "a")
    issue_certificate(deployment, "write", "a")
    path.write_text(serial_line)
    assert wait_for_active_instance(deployment, instance)["instance"] == instance["instance"]
    assert active.is_active() and not follower.is_active()


def test_active_instance_keeps_its_lease_when_it_revokes_the_previous_certificates_of_nodes(deployment):
    deployment.start_cluster("--tls", GRANT_OPTION)
    path = deployment.directory / "client-denied.txt"
    path.touch()
    active, follower = start_instances(deployment, f"--deny-list={path}")
    serial_lines = read_serial_lines(deployment, *NODES)
    for node in NODES:
        issue_certificate(deployment, "node", node)
    logs = [deployment.config_path.with_name(f"{node}.log") for node in NODES]
    wait_until(lambda: all("reloaded the node certificates" in log.read_text() for log in logs))
    instance = wait_for_active_instance(deployment)
    path.write_text(serial_lines)
    assert wait_for_active_instance(deployment, instance)["instance"] == instance["instance"]
    assert active.is_active() and not follower.is_active()


def test_revocation_outlasts_a_truncated_deny_list_and_ends_with_a_complete_one(deployment):
    path = start_with_deny_list(deployment)
    options = issue_certificate(deployment, "write", "engine")
    path.write_text("name=engine\n")
    wait_until(lambda: deployment.read_node_logs().count("reloaded the deny list") == len(NODES))
    path.write_text("")
    deployment.wait_for_status(lambda status: has_problem(status, "n1, n2, n3: the previous deny list"))
    assert "revoked" in run_client(deployment, "history", options, expected_status=1)
    write_time = time.monotonic()
    path.write_text("# No entries\n")
    wait_until(lambda: "revoked" not in run_client(deployment, "history", options, expected_status=None))
    assert time.monotonic() - write_time >= 10, "a valid file can be the beginning of a longer one"
