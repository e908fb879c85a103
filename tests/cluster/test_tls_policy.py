"""Nodes and clients follow the system's OpenSSL policy, which OPENSSL_CONF selects."""

import pytest

from raw_client import open_connection

AES_128 = "TLS_AES_128_GCM_SHA256"
AES_256 = "TLS_AES_256_GCM_SHA384"
CHACHA20 = "TLS_CHACHA20_POLY1305_SHA256"


@pytest.fixture
def set_policy(deployment, monkeypatch):
    """The policy applies to the processes that start afterwards."""
    def write_policy(*settings, default_properties=""):
        path = deployment.directory / "openssl.cnf"
        path.write_text("\n".join([
            "openssl_conf = init", "[init]", "ssl_conf = ssl", "alg_section = algorithms",
            "[algorithms]", f"default_properties = {default_properties}",
            "[ssl]", "system_default = policy", "[policy]", *settings, ""]))
        monkeypatch.setenv("OPENSSL_CONF", str(path))
    return write_policy


@pytest.mark.parametrize("settings, expected_suite", [
    ([f"Ciphersuites = {AES_256}", "Groups = P-384", "CipherString = DEFAULT@SECLEVEL=3"], AES_256),
    ([f"Ciphersuites = {CHACHA20}", "RecordPadding = 4096"], CHACHA20),
    ([f"Ciphersuites = {AES_256}:{AES_128}", "Options = ServerPreference", "NumTickets = 4"], AES_128),
], ids=["aes_256", "padding", "tickets"])
def test_cluster_runs_under_the_policy(deployment, set_policy, settings, expected_suite):
    set_policy(*settings, default_properties="?fips=yes")
    deployment.start_cluster("--tls", "--set=failure_timeout=30s")
    records = ["bet", "x" * 100_000]
    deployment.append_records(records)
    assert deployment.read_records() == records
    with open_connection(deployment, "n1", b"") as connection:
        assert connection.recv(4) == b"RWAL"
        assert connection.cipher()[0] == expected_suite
        assert not connection.session.has_ticket


def test_error_names_a_policy_that_permits_no_connection(deployment, set_policy):
    set_policy(f"Ciphersuites = {AES_256}")
    deployment.start_cluster("--tls", "--set=failure_timeout=30s")
    set_policy(f"Ciphersuites = {AES_128}")
    assert "accepts no cipher suite" in deployment.append_records(["bet"], expected_status=1)
    for setting in "MaxProtocol = TLSv1.2", "Protocol = -TLSv1.3", "Ciphersuites =":
        set_policy(setting)
        assert "does not permit TLS 1.3" in deployment.append_records(["bet"], expected_status=2)
    # The configuration loads no provider that has this property.
    set_policy(f"Ciphersuites = {AES_256}", default_properties="fips=yes")
    assert "default_properties" in deployment.append_records(["bet"], expected_status=2)
    result = deployment.run_executable("certs", "init", "--directory=other", expected_status=2)
    assert "default_properties" in result.stderr
