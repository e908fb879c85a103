"""Restores, restarts and certificates of an etcd that has authentication."""

import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from unittest.mock import patch
from urllib.request import urlopen

from certificates import CERTIFICATES, run_openssl
from deployment import Deployment, has_problem, wait_until
from etcd_control import RECORD_KEY, enable_authentication, run_etcdctl
from measurements import Case, MeasurementOptions, Metrics, create_deployment

ROOT_USER = "--user=root:unused"
# Each node has checked each of three members by then.
MEMBER_CHECK_SECONDS = 5


@contextmanager
def start_cluster_with_password(options: MeasurementOptions, *cluster_options: str) -> Iterator[Deployment]:
    # A restarted member loses only the tokens from before its last snapshot.
    with (patch.dict("os.environ", ETCD_SNAPSHOT_COUNT="1"),
          create_deployment(options.base_port) as deployment):
        password_path = deployment.directory / "password"
        password_path.write_text("secret")
        deployment.start_cluster(*options.list_cluster_options(
            "--set=etcd.user=rwal", f"--set=etcd.password_file={password_path}", *cluster_options))
        yield deployment


def stop_member(deployment: Deployment, member: str) -> list[str]:
    """Returns the command that starts `member` again."""
    command = Path(f"/proc/{deployment.get_pid(member)}/cmdline").read_text().split("\0")[:-1]
    deployment.kill_node(member)
    return command


def measure_restore(options: MeasurementOptions) -> Metrics:
    """The time from the start of the restored etcd until a failover has completed."""
    with start_cluster_with_password(options) as deployment:
        # Raises the Raft index, which a token contains, beyond what the restored etcd reaches by itself.
        for _ in range(500):
            urlopen(f"{deployment.list_etcd_endpoints()[0]}/v3/kv/put", b'{"key":"YQ=="}').close()
        enable_authentication(deployment)
        time.sleep(MEMBER_CHECK_SECONDS / 2)
        primary = deployment.wait_until_synchronized()["primary"]
        run_etcdctl(deployment, ROOT_USER, "snapshot", "save", "snapshot.db")
        command = stop_member(deployment, "etcd1")
        prefixes = "--name=", "--initial-cluster=", "--initial-advertise-peer-urls="
        run_etcdctl(deployment, "snapshot", "restore", "snapshot.db", "--data-dir=restored",
                    *(option for option in command if option.startswith(prefixes)))
        start_time = time.monotonic()
        deployment.start_service("etcd1", *command, "--data-dir=restored")
        deployment.kill_node(primary)
        deployment.wait_until_replaced(primary)
        return {"failover_s": time.monotonic() - start_time}


def measure_restarted_members(options: MeasurementOptions, has_authentication: bool) -> Metrics:
    """Two members restart, and the third is paused with the primary. `denials` occur during that failover."""
    def count_denials() -> int:
        return sum(deployment.config_path.with_name(f"{member}.log").read_text().count("invalid auth token")
                   for member in restarted_members)

    restarted_members = "etcd2", "etcd3"
    with start_cluster_with_password(options, "--etcd-members=3") as deployment:
        if has_authentication:
            enable_authentication(deployment)
        time.sleep(MEMBER_CHECK_SECONDS / 2)
        user = [ROOT_USER] if has_authentication else []
        for _ in range(3):
            run_etcdctl(deployment, *user, "put", "key", "causes a snapshot")
        for member in restarted_members:
            command = stop_member(deployment, member)
            deployment.start_service(member, *command)
            url = next(option for option in command if option.startswith("--listen-client")).split("=")[1]
            wait_until(lambda: deployment.run_program(
                "etcdctl", f"--endpoints={url}", *user, "get", RECORD_KEY, expected_status=None).stdout)
        time.sleep(MEMBER_CHECK_SECONDS)
        primary = deployment.wait_until_synchronized()["primary"]
        denial_count = count_denials()
        start_time = time.monotonic()
        deployment.signal_nodes(signal.SIGSTOP, "etcd1", primary)
        deployment.append_records(["after"])
        metrics: Metrics = {"gap": 1000 * (time.monotonic() - start_time),
                            "denials": count_denials() - denial_count}
        deployment.signal_nodes(signal.SIGKILL, "etcd1", primary)
        return metrics


def measure_expiry_warning(options: MeasurementOptions) -> Metrics:
    """The time from the start of a member whose certificate has 20 days left until status names it."""
    with start_cluster_with_password(options, "--tls", "--etcd-members=3") as deployment:
        command = stop_member(deployment, "etcd3")
        values = dict(option.split("=", 1) for option in command if "=" in option)
        run_openssl(deployment,
                    "x509 -x509toreq -in member.crt -key member.key -copy_extensions copy -out member.csr",
                    "req -in member.csr -CA ca.crt -CAkey ca.key -copy_extensions copy -days 20 -out new.crt",
                    directory=f"{CERTIFICATES}/etcd")
        assert not has_problem(deployment.get_status(), "certificate")
        start_time = time.monotonic()
        deployment.start_service("etcd3", *command, f"--cert-file={CERTIFICATES}/etcd/new.crt")
        expected_text = f"etcd member {values['--listen-client-urls']} certificate or its authority expires"
        deployment.wait_for_status(lambda status: has_problem(status, expected_text))
        return {"warning_s": time.monotonic() - start_time}


CASES: dict[str, Case] = {
    "etcd-restore": measure_restore,
    "etcd-restarts": {"open": partial(measure_restarted_members, has_authentication=False),
                      "authenticated": partial(measure_restarted_members, has_authentication=True)},
    "etcd-certificate": measure_expiry_warning}
