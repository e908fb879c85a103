"""Controls `rwal-s3-store`, an S3 server that models latency, bandwidth and faults. Its settings are:

latency_seconds       The delay between a request's last byte and the response.
connection_bandwidth  Bytes per second of each connection; 0 is unlimited.
total_bandwidth       Bytes per second of all connections and both directions together; 0 is unlimited.
checksum_headers      A PUT needs one of them, as with Object Lock. An empty list requires none.
fault_rules           Results of `create_fault_rule`. The first one that selects a fault applies.
"""

import json
import re
import subprocess
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path

from deployment import SOURCE_DIRECTORY, BUILD_DIRECTORY, Deployment, JsonObject
from seaweedfs import ARCHIVE_URL

# The build directory of an earlier release lacks the program.
EXECUTABLE = max(BUILD_DIRECTORY / "bin/rwal-s3-store", SOURCE_DIRECTORY / "build/bin/rwal-s3-store",
                 key=Path.exists)
# The upper end of the latency, and about the bandwidth, that Amazon documents for S3.
AMAZON_PROFILE = {"latency_seconds": 0.2, "connection_bandwidth": 80e6}


def create_fault_rule(faults: Sequence[str], header_text: str = "", probability: float = 0) -> JsonObject:
    """Applies to requests whose first line or headers contain `header_text`.

    A fault is an S3 error code or one of `s3_proxy.TRANSIENT_FAULTS`. Without `probability`, each of
    `faults` occurs once, in order.
    """
    return {"header_text": header_text, "faults": faults, "probability": probability}


class S3Store:
    def __init__(self, deployment: Deployment, address: str = "127.0.0.1", port: int = 0,
                 data_directory: Path | None = None, uses_tls: bool = False,
                 settings: JsonObject | None = None) -> None:
        """Starts the server, which ends with `deployment`."""
        self._deployment = deployment
        self._pem_path = deployment.directory / "s3.pem"
        if uses_tls:
            deployment.run_program(
                "openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", "/CN=s3", "-addext",
                f"subjectAltName=IP:{address}", "-keyout", self._pem_path, "-out", self._pem_path)
        self.process = deployment.start_process(
            EXECUTABLE, address, str(port), data_directory or deployment.directory,
            json.dumps(settings or {}), *([self._pem_path] if uses_tls else []), stdout=subprocess.PIPE)
        assert self.process.stdout
        self.endpoint = f"{'https' if uses_tls else 'http'}://{address}:{int(self.process.stdout.readline())}"
        self.url = f"{ARCHIVE_URL}?endpoint={self.endpoint}"
        if uses_tls:
            self.url += f"&ca_file={self._pem_path}"

    def update_settings(self, **settings: object) -> None:
        """New `fault_rules` reset the fault counts."""
        self._send_request("/", "--json", json.dumps(settings))

    def move_to_cold_storage(self, keys: Iterable[str]) -> None:
        """Replaces the fault rules, so all other keys are readable."""
        self.update_settings(
            fault_rules=[create_fault_rule(["InvalidObjectState"], f"GET /archive/{key}", 1) for key in keys])

    def get_fault_counts(self) -> Counter[str]:
        """The key of the requests without a fault is the empty string."""
        return Counter(json.loads(self._send_request("/", "--json", "{}")))

    def list_keys(self) -> list[str]:
        return re.findall("<Key>(.*?)</Key>", self._send_request("/archive?list-type=2&max-keys=1000000"))

    def _send_request(self, target: str, *options: str) -> str:
        return self._deployment.run_program("curl", "--silent", "--fail", "--noproxy", "*", "--cacert",
                                            self._pem_path, *options, self.endpoint + target).stdout
