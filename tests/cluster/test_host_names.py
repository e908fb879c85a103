"""Failovers and archiving while name lookups fail. A delayed lookup gets no reply during the test."""

import json

import pytest

from deployment import NODES, format_commit_line
from isolated_deployment import ADDRESSES
from named_deployment import HOST_NAMES, NAMESERVERS, NamedDeployment
from s3_store import S3Store
from seaweedfs import ARCHIVE_URL, CLIENT_ENVIRONMENT


@pytest.fixture
def deployment_class():
    return NamedDeployment


def append_record(client, record):
    client.stdin.write(format_commit_line(record))
    assert "lsn" in json.loads(client.stdout.readline())


def test_failover_needs_no_nameserver_even_with_another_etcd_member(deployment):
    deployment.start_cluster("--etcd-members=3")
    client = deployment.start_command("append", "--timeout=60s")
    append_record(client, "before")
    primary = deployment.wait_until_synchronized()["primary"]
    with deployment.delay_lookups(*NAMESERVERS):
        deployment.kill_node("etcd1")
        deployment.kill_node(primary)
        append_record(client, "after")
    assert deployment.read_records() == ["before", "after"]


@pytest.mark.parametrize("fault", ["first_nameserver", "primary_name"])
def test_node_rejoins_and_new_client_commits_after_the_loss_of_the_primary(deployment, fault):
    deployment.start_cluster("--tls")
    deployment.append_records(["before"])
    nodes = deployment.wait_until_synchronized()
    target = NAMESERVERS[0] if fault == "first_nameserver" else HOST_NAMES[nodes["primary"]]
    with deployment.delay_lookups(target):
        deployment.kill_node(nodes["spare"])
        deployment.kill_node(nodes["primary"])
        deployment.start_node(nodes["spare"])
        deployment.append_records(["after"])
        # The default timeout of `rwal status` is shorter than that of a nameserver.
        deployment.wait_until_replaced(nodes["primary"])
    assert deployment.read_records() == ["before", "after"]


def test_archiving_to_s3_continues_with_a_silent_first_nameserver(deployment, monkeypatch):
    deployment.start_cluster()
    for name, value in CLIENT_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    endpoint = S3Store(deployment, ADDRESSES["client"]).endpoint
    monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint.replace(ADDRESSES["client"], HOST_NAMES["client"]))
    deployment.config_path.write_text(f'archive_url = "{ARCHIVE_URL}"\n' + deployment.config_path.read_text())
    deployment.run_command("archive", "init")
    with deployment.delay_lookups(NAMESERVERS[0]):
        for node in NODES:
            deployment.kill_node(node)
            deployment.start_node(node)
        deployment.append_records(["without the first nameserver"])
        deployment.wait_for_status(lambda status: status["archived_lsn"] == 1)
