"""A supervised deployment whose archive is SeaweedFS on the host "client", behind a faulty proxy.

As a program, this is that proxy. Its argument is the endpoint of SeaweedFS.
"""

import os
import sys
from contextlib import ExitStack
from pathlib import Path

import seaweedfs
from deployment import wait_until
from isolated_deployment import ADDRESSES
from s3_proxy import S3Proxy, create_random_selector
from supervised_deployment import SupervisedDeployment

PROXY_ADDRESS = (ADDRESSES["client"], 9000)
FAULT_PROBABILITY = 0.05


class S3Deployment(SupervisedDeployment):
    def __init__(self, directory: Path, exit_stack: ExitStack, admin_timeout: str, file_system: str) -> None:
        super().__init__(directory, exit_stack, admin_timeout, file_system)
        self.archive_url = f"{seaweedfs.ARCHIVE_URL}?endpoint=http://{PROXY_ADDRESS[0]}:{PROXY_ADDRESS[1]}"
        os.environ.update(seaweedfs.CLIENT_ENVIRONMENT)

    def start_other_services(self) -> None:
        (data_directory := self.directory / "seaweedfs").mkdir()
        self.start_service("proxy", sys.executable, __file__, seaweedfs.start_server(self, data_directory))
        wait_until(lambda: "listening" in self.config_path.with_name("proxy.log").read_text())


def run_proxy(upstream_endpoint: str) -> None:
    """Fails every request while `node_faults.unmount_archive` has renamed the directory `archive`."""
    select_random_fault = create_random_selector(FAULT_PROBABILITY)
    proxy = S3Proxy(upstream_endpoint, PROXY_ADDRESS)
    proxy.requires_checksum = False  # Release 0.1 sends none.
    proxy.select_fault = (
        lambda request: select_random_fault(request) if Path("archive").exists() else "AccessDenied")
    print("listening", flush=True)
    proxy.serve_forever()


if __name__ == "__main__":
    run_proxy(sys.argv[1])
