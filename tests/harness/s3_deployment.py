"""A supervised deployment whose archive is a faulty S3 store on the host "client"."""

import os
from contextlib import ExitStack
from pathlib import Path

import seaweedfs
from isolated_deployment import ADDRESSES
from s3_store import TRANSIENT_FAULTS, S3Store, create_fault_rule
from supervised_deployment import SupervisedDeployment

STORE_PORT = 9000
FAULT_PROBABILITY = 0.05


class S3Deployment(SupervisedDeployment):
    def __init__(self, directory: Path, exit_stack: ExitStack, admin_timeout: str, file_system: str) -> None:
        super().__init__(directory, exit_stack, admin_timeout, file_system)
        self.archive_url = f"{seaweedfs.ARCHIVE_URL}?endpoint=http://{ADDRESSES['client']}:{STORE_PORT}"
        os.environ.update(seaweedfs.CLIENT_ENVIRONMENT)

    def start_other_services(self) -> None:
        # `node_faults.unmount_archive` renames the directory `archive`. Release 0.1 sends no checksum.
        S3Store(self, ADDRESSES["client"], STORE_PORT, settings={
            "required_path": "archive", "checksum_headers": [],
            "fault_rules": [create_fault_rule(TRANSIENT_FAULTS, probability=FAULT_PROBABILITY)]})
