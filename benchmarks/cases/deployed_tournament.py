"""The tournament as it is deployed: TLS, the wallet with a following instance, and an archive on S3."""

import time

from archive_stores import start_s3_store, verify_archive
from cases.archive import wait_until_archived
from engine_instances import check_wallet, start_wallet
from measurements import (TOURNAMENT_SECONDS, Case, MeasurementOptions, Metrics, start_reference_cluster,
                          summarize_load)
from node_faults import pause_process
from scenario_run import monitor_peak_usage
from trials import OBSERVATION_SECONDS

DEFAULT_TIMEOUT = "3s"


def measure_tournament(options: MeasurementOptions) -> Metrics:
    """A consumer holds its checkpoint for the middle third of the load. Halfway, the primary is paused.

    Fails if a commit is not confirmed, if the follower takes over, or if an audit or the verification fails.
    """
    def sleep_until(load_fraction: float) -> None:
        time.sleep(max(0, start_time + load_fraction * seconds - time.monotonic()))

    seconds, rate = options.get_seconds(TOURNAMENT_SECONDS), options.get_rate()
    with (start_s3_store(options) as store,
          start_reference_cluster(options, cluster_options=["--tls", f"--set=archive_url={store.url}"])
          as deployment):
        with monitor_peak_usage(deployment) as peak_usage:
            active = start_wallet(deployment, "a", rate=rate, timeout=DEFAULT_TIMEOUT)
            start_time = time.monotonic()
            follower = start_wallet(deployment, "b", "--follow", rate=rate, timeout=DEFAULT_TIMEOUT)
            sleep_until(1 / 3)
            status = deployment.get_status()
            deployment.run_command("checkpoint", "--consumer=held", f"--lsn={status['commit_lsn']}")
            sleep_until(1 / 2)
            with pause_process(deployment, status["primary"]):
                time.sleep(OBSERVATION_SECONDS)
            sleep_until(2 / 3)
            deployment.run_command("consumer", "remove", "--consumer=held")
            sleep_until(1)
            assert follower.get_acknowledged_bytes() == 0, "the follower has taken over"
            # Otherwise it would take over when the active instance stops.
            follower.process.terminate()
            metrics = summarize_load(active.stop_load())
            assert "interrupted before the takeover" in follower.wait_for_exit(1)[1]
        assert not metrics.keys() & {"refused", "unknown"}, f"some commits are not confirmed: {metrics}"
        for database in "a.db", "b.db":
            check_wallet(deployment, database)
        last_status = wait_until_archived(deployment)
        token = deployment.run_command("archive", "digest")
        return metrics | {"epochs": last_status["epoch"] - status["epoch"],
                          "resident_mib": peak_usage["resident_mib"],
                          "verify_s": verify_archive(store, token, last_status["commit_lsn"])}


CASES: dict[str, Case] = {"deployed-tournament": measure_tournament}
