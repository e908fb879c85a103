"""The modelled S3 store of the benchmarks."""

import os
from collections.abc import Iterator
from contextlib import contextmanager

from measurements import MeasurementOptions, create_deployment
from s3_store import AMAZON_PROFILE, S3Store
from seaweedfs import CLIENT_ENVIRONMENT


@contextmanager
def start_s3_store(options: MeasurementOptions) -> Iterator[S3Store]:
    """The store has TLS, and the latency and bandwidth of AMAZON_PROFILE."""
    os.environ.update(CLIENT_ENVIRONMENT)
    with create_deployment(options.base_port) as deployment:
        yield S3Store(deployment, data_directory=options.archive_parent_directory.resolve(), uses_tls=True,
                      settings=AMAZON_PROFILE)
