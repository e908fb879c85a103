"""The modelled S3 store of the benchmarks."""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager

from deployment import BUILD_DIRECTORY
from measurements import MeasurementOptions, create_deployment, run_program
from s3_store import AMAZON_PROFILE, S3Store
from seaweedfs import CLIENT_ENVIRONMENT


@contextmanager
def start_s3_store(options: MeasurementOptions) -> Iterator[S3Store]:
    """The store has TLS, and the latency and bandwidth of AMAZON_PROFILE."""
    os.environ.update(CLIENT_ENVIRONMENT)
    with create_deployment(options.base_port) as deployment:
        store = S3Store(deployment, data_directory=options.archive_parent_directory.resolve(), uses_tls=True,
                        settings=AMAZON_PROFILE)
        if options.store_cpus:
            run_program("taskset", "--all-tasks", "--cpu-list", "--pid", options.store_cpus,
                        str(store.process.pid))
        yield store


def verify_archive(store: S3Store, token: str, last_lsn: int) -> float:
    """Returns the seconds that `rwal verify` takes after the store's latency and bandwidth limit are removed.

    The fault rules still apply.
    """
    store.update_settings(**dict.fromkeys(AMAZON_PROFILE, 0))
    start_time = time.monotonic()
    output = run_program(BUILD_DIRECTORY / "bin/rwal", "verify", store.url, f"--digest={token}")
    assert f"lsn=1 to lsn={last_lsn}" in output, f"`rwal verify` did not reach {last_lsn=}: {output}"
    return time.monotonic() - start_time
