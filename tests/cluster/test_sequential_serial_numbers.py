"""Deny lists with the short serial numbers that `openssl ca` issues, as release 0.3 has documented them."""

from certificates import CERTIFICATES, issue_certificate, list_tls_options, run_client, run_openssl
from deployment import NODES, has_problem, wait_until


def issue_with_serial_number(deployment, name, serial_number, authority="ca"):
    options = issue_certificate(deployment, "write", name)
    run_openssl(deployment, f"x509 -x509toreq -in {name}.crt -key {name}.key -out csr",
                f"x509 -req -in csr -CA {authority}.crt -CAkey {authority}.key -days 90 "
                f"-set_serial {serial_number} -out {name}.crt")
    return options


def replace_text(path, text):
    temporary_path = path.with_suffix(".new")
    temporary_path.write_text(text)
    temporary_path.replace(path)


def wait_for_revocation(deployment, options):
    """Each node reads the file at its own time."""
    for index, node in enumerate(NODES):
        command = "history", f"--node={node}", f"--servers=127.0.0.1:{deployment.base_port + 2 * index}"
        wait_until(lambda: "revoked" in deployment.run_executable(
            *command, "--timeout=60s", *options, expected_status=None).stderr)


def test_short_serial_number_revokes_until_there_are_two_authorities(deployment):
    path = deployment.directory / "denied.txt"
    path.write_text("serial=07\n")
    deployment.start_cluster("--tls", f"--set=deny_list_file={path}")
    wait_for_revocation(deployment, issue_with_serial_number(deployment, "first", 7))
    replace_text(path, "serial=07\nserial=08\n")
    wait_for_revocation(deployment, issue_with_serial_number(deployment, "second", 8))

    deployment.run_executable("certs", "init", f"--directory={CERTIFICATES}/new")
    ca_path = deployment.directory / CERTIFICATES / "ca.crt"
    third = issue_with_serial_number(deployment, "third", 9, authority="new/ca")
    replace_text(ca_path, ca_path.read_text() + (ca_path.parent / "new/ca.crt").read_text())
    deployment.wait_for_status(lambda status: has_problem(status, "n1, n2, n3: an entry revokes a serial"))
    replace_text(path, "serial=07\nserial=08\nserial=09\n")
    deployment.wait_for_status(lambda status: has_problem(status, "n1, n2, n3: the previous deny list"))
    run_client(deployment, "history", third)
    wait_for_revocation(deployment, list_tls_options("second"))
    replace_text(path, "serial=07\nserial=08\nname=third\n")
    wait_for_revocation(deployment, third)
