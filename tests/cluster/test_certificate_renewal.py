"""Nodes and clients load renewed certificates by themselves."""

import json
import re
import shutil
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection

import pytest

from certificates import CERTIFICATES, assert_denied, expire_certificate, issue_certificate, run_openssl
from deployment import NODES, TIMEOUT_SECONDS, format_commit_line, has_problem, wait_until


@pytest.fixture(autouse=True)
def start_cluster(deployment):
    deployment.start_cluster("--tls", "--set=failure_timeout=30s")


def read_expiry_metric(deployment, node, certificate="node"):
    directory = deployment.directory / CERTIFICATES
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    context.check_hostname = False
    context.load_cert_chain(directory / "admin.crt", directory / "admin.key")
    port = deployment.base_port + 2 * NODES.index(node) + 1
    with closing(HTTPSConnection("127.0.0.1", port, context=context, timeout=TIMEOUT_SECONDS)) as connection:
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    match = re.search(f'expiry_timestamp_seconds{{certificate="{certificate}"}} (.*)', text)
    if not match and certificate == "client":
        return float("inf")  # No client is connected.
    return float(match[1])


def install_files(deployment, subject, contents_by_name, nodes=NODES):
    """Overwrites the files, and waits until each of `nodes` has loaded them."""
    def count_reloads(node):
        return deployment.config_path.with_name(f"{node}.log").read_text().count(f"reloaded the {subject}")

    previous_counts = {node: count_reloads(node) for node in nodes}
    for name, text in contents_by_name.items():
        (deployment.directory / CERTIFICATES / name).write_text(text)
    wait_until(lambda: all(count_reloads(node) > count for node, count in previous_counts.items()))


def create_intermediate_authority(deployment):
    (deployment.directory / "new").mkdir()
    request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 200"
    run_openssl(deployment, f"{request} -subj /CN=root -keyout root.key -out root.crt",
                f"{request} -subj /CN=intermediate -keyout ca.key -out ca.crt -CA root.crt -CAkey root.key",
                directory="new")


def append_until_stopped(writer, stop_event):
    outcomes = []
    while not stop_event.wait(0.005):
        writer.stdin.write(format_commit_line("load") * 10)
        outcomes += [json.loads(writer.stdout.readline())["outcome"] for _ in range(10)]
    return outcomes


def test_authority_is_replaced_by_an_intermediate_under_load(deployment):
    create_intermediate_authority(deployment)
    new_files = {}
    for name in *NODES, "admin":
        issue_certificate(deployment, "node" if name in NODES else name, name, directory="new")
        new_files |= {path.name: path.read_text() for path in deployment.directory.glob(f"new/{name}.*")}
    old_options = issue_certificate(deployment, "admin", "old")
    old_authority, new_authority = ((deployment.directory / directory / "ca.crt").read_text()
                                    for directory in (CERTIFICATES, "new"))
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        writer = deployment.start_command("append", "--writer=engine", "--timeout=60s")
        load = executor.submit(append_until_stopped, writer, stop_event)
        try:
            deployment.wait_for_commits(10)
            install_files(deployment, "node", {"ca.crt": old_authority + new_authority})
            install_files(deployment, "node", new_files)
            install_files(deployment, "node", {"ca.crt": new_authority})
            issue_certificate(deployment, "etcd", "client", "--days=100")
            for node in NODES:
                wait_until(lambda: read_expiry_metric(deployment, node, "etcd") < time.time() + 101 * 86400)
            # The writer needs a new connection for each primary, and each primary needs etcd.
            for node in NODES:
                deployment.run_command("switchover", f"--to={node}", "--timeout=60s")
                deployment.wait_for_commits(20)
                deployment.wait_for_status(lambda status: status["can_fail_over"])
        finally:
            stop_event.set()
    assert load.result() == ["confirmed"] * deployment.get_status()["commit_lsn"]
    assert_denied(deployment, "read", old_options, "unknown ca")
    assert read_expiry_metric(deployment, "n1") == pytest.approx(time.time() + 200 * 86400, abs=3600)


def test_status_warns_30_days_before_expiry(deployment):
    issue_certificate(deployment, "node", "n1", "--days=29")
    issue_certificate(deployment, "node", "n2", "--days=31")
    wait_until(lambda: read_expiry_metric(deployment, "n2") < time.time() + 32 * 86400)
    status = deployment.wait_for_status(lambda status: has_problem(status, "n1: the node certificate"))
    assert not has_problem(status, "n2: the node certificate")
    issue_certificate(deployment, "node", "n1")
    deployment.wait_for_status(lambda status: not has_problem(status, "certificate"))


def test_status_warns_about_the_certificate_of_a_connected_client(deployment):
    def start_client(name, days):
        options = issue_certificate(deployment, "write", name, f"--days={days}")
        return deployment.start_command("append", *options)

    start_client("auditor", 31)
    wait_until(lambda: read_expiry_metric(deployment, "n1", "client") < time.time() + 32 * 86400)
    assert not has_problem(deployment.get_status(), "certificate")
    engine = start_client("engine", 29)
    status = deployment.wait_for_status(lambda status: has_problem(status, '"engine", which expires'))
    assert not has_problem(status, "auditor")
    wait_until(lambda: read_expiry_metric(deployment, "n1", "client") < time.time() + 30 * 86400)
    engine.communicate()
    deployment.wait_for_status(lambda status: not has_problem(status, "certificate"))


def test_reload_keeps_valid_certificates_instead_of_expired_ones(deployment):
    shutil.copytree(deployment.directory / CERTIFICATES, deployment.directory / "valid")
    for node in NODES:
        expire_certificate(deployment, node)
    expire_certificate(deployment, "client", f"{CERTIFICATES}/etcd")
    texts = ["n1, n2, n3: the previous etcd certificates",
             *(f"{name}.crt or its authority has expired" for name in (*NODES, "client"))]
    deployment.wait_for_status(lambda status: all(has_problem(status, text) for text in texts))
    deployment.run_command("switchover", "--timeout=60s")
    deployment.append_records(["confirmed"])
    shutil.copytree(deployment.directory / "valid", deployment.directory / CERTIFICATES, dirs_exist_ok=True)
    deployment.wait_for_status(lambda status: not has_problem(status, "certificate"))
