"""Certificates for a cluster from `rwal dev --tls`, and commands that use them."""

import subprocess
from pathlib import Path

from deployment import Deployment, format_commit_line

CERTIFICATES = "cluster/certs"


def list_tls_options(name: str, directory: str = CERTIFICATES) -> list[str]:
    return [f"--tls-ca={CERTIFICATES}/ca.crt", f"--tls-certificate={directory}/{name}.crt",
            f"--tls-key={directory}/{name}.key"]


def issue_certificate(
    deployment: Deployment, role: str, name: str, *options: str, directory: str = CERTIFICATES
) -> list[str]:
    deployment.run_executable("certs", "issue", f"--directory={directory}", f"--role={role}",
                              f"--name={name}", *options)
    return list_tls_options(name, directory)


def remove_certificate(deployment: Deployment, name: str, directory: str | Path = CERTIFICATES) -> None:
    """Frees `name` for a certificate with another log or role."""
    for extension in "crt", "key":
        (deployment.directory / directory / f"{name}.{extension}").unlink(missing_ok=True)


def run_openssl(deployment: Deployment, *commands: str, directory: str = CERTIFICATES) -> str:
    """Returns the standard output of all `commands`."""
    return "".join(subprocess.run(["openssl", *command.split()], cwd=deployment.directory / directory,
                                  check=True, capture_output=True, text=True).stdout for command in commands)


def expire_certificate(deployment: Deployment, name: str, directory: str = CERTIFICATES) -> None:
    run_openssl(deployment, f"x509 -x509toreq -in {name}.crt -key {name}.key -out {name}.csr",
                f"x509 -req -in {name}.csr -CA ca.crt -CAkey ca.key -days -1 -out {name}.crt",
                directory=directory)


def run_client(
    deployment: Deployment, command: str, tls_options: list[str], expected_status: int | None = 0
) -> str:
    result = deployment.run_executable(
        *command.split(), f"--servers=127.0.0.1:{deployment.base_port}", "--timeout=60s", *tls_options,
        input_text=format_commit_line("new"), expected_status=expected_status)
    return result.stdout + result.stderr


def assert_denied(
    deployment: Deployment, command: str, tls_options: list[str], expected_message: str
) -> None:
    output = run_client(deployment, command, tls_options, expected_status=1)
    assert "permission_denied" in output and expected_message in output, (command, output)
    assert "confidential" not in output
