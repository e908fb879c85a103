"""Owners of consumers, and certificates that lose their rights."""

import json

import pytest

import rwal
from certificates import assert_denied, issue_certificate, list_tls_options, run_client, run_openssl
from deployment import TIMEOUT_SECONDS, get_node_status, has_problem, wait_until
from wallet_servers import WalletServer


@pytest.fixture(autouse=True)
def deny_list_path(deployment):
    path = deployment.directory / "denied.txt"
    path.write_text("")
    deployment.start_cluster("--tls", "--set=failure_timeout=30s", f"--set=deny_list_file={path}",
                             "--set=writer_certificates.engine=first,second")
    deployment.append_records(["confidential"] * 5)
    return path


def connect_engine(deployment, name):
    issue_certificate(deployment, "write", name)
    config_path = deployment.config_path.with_name(f"{name}.toml")
    config_path.write_text(deployment.config_path.read_text().replace("certs/admin.", f"certs/{name}."))
    return rwal.Client.connect(rwal.ClientOptions(config_path=config_path), TIMEOUT_SECONDS)


def test_consumer_belongs_to_the_first_write_certificate(deployment):
    engine, other = (issue_certificate(deployment, "write", name) for name in ("engine", "other"))
    admin = list_tls_options("admin")
    run_client(deployment, "checkpoint --consumer=wallet --lsn=0", admin)
    run_client(deployment, "checkpoint --consumer=wallet --lsn=1", engine)
    run_client(deployment, "checkpoint --consumer=wallet --lsn=2", admin)
    run_client(deployment, "switchover", admin)
    assert_denied(deployment, "checkpoint --consumer=wallet --lsn=5", other, 'certificate_name="engine"')
    status = deployment.wait_for_status(lambda status: has_problem(status, 'from certificate_name="other"'))
    assert status["consumers"] == [
        {"consumer": "wallet", "lsn": 2, "owner": {"certificate_name": "engine", "writer": None}}]

    assignment = "consumer assign --consumer=wallet --certificate-name=other"
    assert_denied(deployment, assignment, other, "requires role=admin")
    run_client(deployment, assignment, admin)
    deployment.wait_for_status(lambda status: not has_problem(status, "denied"))
    run_client(deployment, "checkpoint --consumer=wallet --lsn=3", other)
    assert_denied(deployment, "checkpoint --consumer=wallet --lsn=4", engine, 'certificate_name="other"')

    epochs = json.loads(deployment.run_command("history", "--json"))
    changes = [change for epoch in epochs for change in epoch["changes"]]
    assert [(change["certificate_name"], change["change"].split()[0]) for change in changes] == [
        ("admin", "checkpoint"), ("admin", "checkpoint"), ("admin", "switchover"), ("admin", "consumer")]
    assert changes[-1]["time"] >= epochs[0]["time"] and changes[-1]["after_lsn"] == 5
    assert changes[-1]["change"] in deployment.run_command("history")


def test_consume_role_advances_only_its_own_consumers_and_cannot_commit(deployment):
    analytics = issue_certificate(deployment, "consume", "analytics")
    admin = list_tls_options("admin")
    engine = issue_certificate(deployment, "write", "a")
    run_client(deployment, "checkpoint --consumer=wallet --lsn=1", engine)
    run_client(deployment, "checkpoint --consumer=unowned --lsn=1", admin)
    assert "confidential" in run_client(deployment, "read", analytics)
    for lsn in 2, 3:
        run_client(deployment, f"checkpoint --consumer=reports --lsn={lsn}", analytics)
    assert_denied(deployment, "append", analytics, "requires role=write")
    assert_denied(deployment, "checkpoint --consumer=wallet --lsn=5", analytics, 'certificate_name="a"')
    assert_denied(deployment, "checkpoint --consumer=unowned --lsn=5", analytics, "has no owner")
    run_client(deployment, "consumer assign --consumer=unowned --certificate-name=analytics", admin)
    run_client(deployment, "checkpoint --consumer=unowned --lsn=4", analytics)
    status = deployment.get_status()
    assert status["commit_lsn"] == 5
    assert {row["consumer"]: row["lsn"] for row in status["consumers"]} == {
        "reports": 3, "unowned": 4, "wallet": 1}


def test_consumer_follows_its_writer_name_to_another_certificate(deployment):
    with connect_engine(deployment, "first") as first, connect_engine(deployment, "second") as second:
        def advance_as_writer(client, name, lsn):
            with client.open_writer(name, timeout=TIMEOUT_SECONDS) as writer:
                writer.advance_checkpoint("wallet", lsn, timeout=TIMEOUT_SECONDS)

        first.advance_checkpoint("wallet", 0, timeout=TIMEOUT_SECONDS)
        advance_as_writer(first, "engine", 1)
        with pytest.raises(rwal.Error, match="permission_denied"):
            second.advance_checkpoint("wallet", 5, timeout=TIMEOUT_SECONDS)
        with pytest.raises(rwal.Error, match="permission_denied"):
            advance_as_writer(second, "bonus", 5)
        advance_as_writer(second, "engine", 2)
        with pytest.raises(rwal.Error, match="permission_denied"):
            first.advance_checkpoint("wallet", 5, timeout=TIMEOUT_SECONDS)
        assert first.list_consumers(TIMEOUT_SECONDS) == {"wallet": 2}


def test_another_certificate_cannot_open_a_writer_name(deployment):
    with connect_engine(deployment, "first") as first, connect_engine(deployment, "other") as other:
        with first.open_writer("wallet", timeout=TIMEOUT_SECONDS) as writer:
            run_client(deployment, "switchover", list_tls_options("admin"))
            with pytest.raises(rwal.Error, match=r'denied.*certificates."wallet" = \["first", "other"]'):
                other.open_writer("wallet", timeout=TIMEOUT_SECONDS)
            assert writer.commit_records([b"payout"], timeout=TIMEOUT_SECONDS) == rwal.Confirmed(6)
        with pytest.raises(rwal.Error, match="permission_denied.*writer_certificates does not list"):
            other.open_writer("engine", timeout=TIMEOUT_SECONDS)
        run_client(deployment, "append --writer=wallet", list_tls_options("admin"))
        with pytest.raises(rwal.Error, match="permission_denied"):
            other.open_writer("wallet", timeout=TIMEOUT_SECONDS)
        run_client(deployment, "writer remove --writer=wallet", list_tls_options("admin"))
        run_client(deployment, "append --writer=wallet", list_tls_options("other"))


def test_instance_with_another_certificate_name_cannot_join_an_engine(deployment):
    owner, other = (issue_certificate(deployment, "write", name) for name in ("owner", "other"))
    WalletServer(deployment, "a", "--timeout=60s", "--lease-timeout=30s", *owner).wait_for_state("active")
    other_instance = WalletServer(deployment, "b", "--timeout=60s", *other)
    wait_until(lambda: 'belongs to certificate_name="owner"' in other_instance.read_log())
    WalletServer(deployment, "c", "--timeout=60s", *owner).wait_for_state("following")
    assert [row["owner"]["certificate_name"] for row in deployment.get_status()["consumers"]] == ["owner"] * 2


def test_certificate_of_removed_node_has_no_rights(deployment, deny_list_path):
    tls_options = list_tls_options("n3")
    reader = deployment.start_command("read", "--follow", "--node=n1", "--timeout=60s", *tls_options)
    assert "confidential" in reader.stdout.readline()
    deployment.run_command("node", "remove", "--node=n3", "--timeout=60s")
    deployment.wait_for_status(lambda status: len(status["nodes"]) == 2 and status["writable"])
    wait_until(lambda: "was removed" in run_client(deployment, "read", tls_options, expected_status=None))
    for command in "read", "append", "switchover", "inject --node=n1 --stall=1s":
        assert_denied(deployment, command, tls_options, "was removed")
    wait_until(lambda: '"certificate_name":"n3"' not in deployment.run_command("client", "list", "--json"))

    assert "add name=n3" in deployment.run_command("node", "purge", "--node=n3", expected_status=1)
    deny_list_path.write_text("name=n3\n")
    wait_until(lambda: deployment.run_command("node", "purge", "--node=n3", expected_status=None))
    wait_until(lambda: "revoked" in run_client(deployment, "read", tls_options, expected_status=None))


def test_deny_list_ends_the_connections_of_one_certificate(deployment, deny_list_path):
    tls_options = issue_certificate(deployment, "write", "engine")
    reader = deployment.start_command("read", "--follow", "--timeout=60s", *tls_options)
    assert "confidential" in reader.stdout.readline()
    assert "engine" in deployment.run_command("client", "list")
    deny_list_path.write_text(run_openssl(deployment, "x509 -noout -serial -in engine.crt"))
    wait_until(lambda: "engine" not in deployment.run_command("client", "list"))
    deny_list_path.write_text("invalid\n")
    deployment.wait_for_status(lambda status: has_problem(status, "n1, n2, n3: the previous deny list"))
    assert_denied(deployment, "append", tls_options, "revoked")
    run_client(deployment, "append", issue_certificate(deployment, "write", "engine"))


def test_deny_list_disconnects_a_node_until_its_certificate_is_renewed(deployment, deny_list_path):
    spare = deployment.wait_until_synchronized()["spare"]
    # Only a client without the deny list gets the status of the revoked node.
    config_lines = deployment.config_path.read_text().splitlines(keepends=True)
    deployment.config_path.write_text("".join(line for line in config_lines if "deny_list_file" not in line))
    deny_list_path.write_text(run_openssl(deployment, f"x509 -noout -serial -in {spare}.crt"))
    deployment.wait_for_status(lambda status: has_problem(status, f"{spare}: no primary"))
    deployment.append_records(["later"])
    assert get_node_status(deployment.get_status(), spare)["durable_lsn"] == 5
    issue_certificate(deployment, "node", spare)
    deployment.wait_for_status(lambda status: get_node_status(status, spare)["durable_lsn"] == 6)


def test_status_names_a_deny_list_line_with_two_entries(deployment, deny_list_path):
    for line_number, text in enumerate(("name=old-engine, other\n", "\nname=oldserial=0F\n"), start=1):
        deny_list_path.write_text(text)
        deployment.wait_for_status(lambda status: has_problem(status, f"line {line_number} is not"))
