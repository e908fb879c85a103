#!/usr/bin/python3
"""Injects random faults into local clusters under load, and checks the recorded histories.

Prints a JSON summary. The exit status is 1 after a violation, and the logs and histories are then kept.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import cycle, islice
from pathlib import Path

from answer_checker import check_answers
from answer_history import AnswerHistory
from audit_actions import AuditActions
from client_group import FINAL_READ_TIMEOUT_SECONDS
from deployment import BUILD_DIRECTORY, JsonObject, parse_json_lines
from isolated_deployment import build_launcher
from operator_actions import OperatorActions
from random_faults import SCHEDULED_FAULTS
from recorder import Recorder, append_recorded_commits
from s3_deployment import S3Deployment
from supervised_deployment import FLUSH_DELAYS, SupervisedDeployment, is_redundant
from wallet_actions import WalletActions
from wallet_faults import WalletDeployment

ACTIONS_BY_WORKLOAD = {"load": OperatorActions.kinds, "clients": AuditActions.kinds,
                       "wallet": WalletActions.kinds}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary-directory", type=Path, default=BUILD_DIRECTORY / "bin",
                        help="location of rwal and rwal-promises")
    parser.add_argument("--parent-directory", default="/var/tmp", help="location of the output files")
    parser.add_argument("--file-system", choices=FLUSH_DELAYS, default="tmpfs",
                        help="of the nodes' disks; ext4 uses images among the output files, and needs root")
    parser.add_argument("--faults", type=int, default=1000, help="minimum total over all clusters")
    parser.add_argument("--scheduled-rounds", type=int, default=9,
                        help=f"extra rounds of each cluster, which start with {SCHEDULED_FAULTS} in turn")
    parser.add_argument("--operator-rounds", type=int, default=0,
                        help="extra rounds of each cluster, which end with an operator's action")
    parser.add_argument("--operator-action", action="append",
                        help="selects these actions instead of all; repeatable")
    parser.add_argument("--workload", choices=ACTIONS_BY_WORKLOAD, default="load",
                        help="C++ clients, every kind of client on two logs that may fork, or the wallet")
    parser.add_argument("--nodes", type=int, choices=(3, 4, 5), default=3, help="nodes of each log")
    parser.add_argument("--tls", action=argparse.BooleanOptionalAction, default=True, help="use mutual TLS")
    parser.add_argument("--s3", action="store_true", help="archive to SeaweedFS, through a faulty proxy")
    parser.add_argument("--previous-release", type=Path, action="append", default=[],
                        help="absolute path of the rwal of 0.1 or 0.2 to upgrade from; repeatable, in order")
    parser.add_argument("--archive", action=argparse.BooleanOptionalAction, default=True,
                        help="use an archive")
    parser.add_argument("--clusters", type=int, default=2, help="clusters that run in parallel")
    parser.add_argument("--rate", type=int, default=20_000, help="commits per second between bursts")
    parser.add_argument("--burst-rate", type=int, default=250_000, help="commits per second in a burst")
    parser.add_argument("--wallet-rate", type=int, default=500, help="requests per second of the wallet")
    parser.add_argument("--timeout-tolerance", default="250ms", help="allowed delay of an outcome")
    parser.add_argument("--admin-timeout", default="300ms", help="of status, inject and switchover")
    parser.add_argument("--seed", type=int, default=1, help="seed of the first cluster")
    arguments = parser.parse_args()
    if not {*(arguments.operator_action or ())} <= {*(kinds := ACTIONS_BY_WORKLOAD[arguments.workload])}:
        parser.error(f"with --workload {arguments.workload}, --operator-action must be one of {kinds}")
    if arguments.workload == "wallet" and (arguments.nodes != 3 or arguments.previous_release):
        parser.error("--workload wallet requires --nodes 3 and no --previous-release")
    if not arguments.archive and (arguments.workload != "load" or arguments.s3 or arguments.previous_release):
        parser.error("--no-archive requires --workload load, and excludes --s3 and --previous-release")
    return arguments


def list_releases(arguments: argparse.Namespace) -> list[Path]:
    return [*arguments.previous_release, arguments.binary_directory.resolve() / "rwal"]


def start_cluster(deployment: SupervisedDeployment, arguments: argparse.Namespace) -> None:
    deployment.executable = list_releases(arguments)[0]
    deployment.nodes = [f"n{index + 1}" for index in range(arguments.nodes)]
    deployment.uses_tls = arguments.tls
    if arguments.workload == "wallet":
        deployment.client_hosts = WalletDeployment.client_hosts
    if arguments.archive:
        deployment.archive_url = deployment.archive_url or f"file://{deployment.directory}/archive"
    (deployment.directory / "archive").mkdir(parents=True)
    if not arguments.previous_release:
        deployment.enable_current_settings()
    deployment.start_cluster(*["--tls"] * arguments.tls, "--etcd-members=3",
                             f"--set=disk_model.flush_delay={deployment.flush_delay}")
    deployment.restart_until(is_redundant)


def append_answered_commits(deployment: SupervisedDeployment, history: AnswerHistory) -> None:
    history.add_event("branch", log_id=deployment.get_status()["log_id"])
    values, start = range(1, 1001), time.monotonic()
    for value, outcome in zip(values, parse_json_lines(deployment.append_records(list(map(str, values))))):
        history.add_event("commit", value=value, start=start, **outcome)


def prepare_upgrade(deployment: SupervisedDeployment, arguments: argparse.Namespace,
                    history: AnswerHistory) -> None:
    """Follows CHANGELOG.md, until the nodes run a release that accepts current clients."""
    releases = list_releases(arguments)
    if subprocess.check_output([releases[0], "--version"], text=True).startswith("rwal 0.1."):
        if arguments.workload == "load":
            # This exceeds log_budget, so some of the commits remain only in the archive.
            append_recorded_commits(deployment, commit_count=400, record_bytes=800_000)
        else:
            append_answered_commits(deployment, history)
        deployment.restart_until(lambda status: status["archived_lsn"] == status["commit_lsn"] > 0)
        for node in deployment.nodes:
            deployment.kill_node(node, signal.SIGTERM)
        del releases[0]
    deployment.executable = releases.pop()
    if releases:
        deployment.node_executables = dict.fromkeys(deployment.nodes, releases[0])
    else:
        deployment.enable_current_settings()
        deployment.write_config()
    deployment.restart_until(is_redundant)


def run_random_rounds(injector: OperatorActions, arguments: argparse.Namespace) -> None:
    while injector.counts.total() * arguments.clusters < arguments.faults:
        injector.run_round()
        if injector.recorder:
            injector.recorder.assert_running()


def run_operator_rounds(injector: OperatorActions, arguments: argparse.Namespace) -> None:
    kinds = arguments.operator_action or injector.random.sample(injector.kinds, len(injector.kinds))
    for kind in islice(cycle(kinds), arguments.operator_rounds):
        injector.deployment.restart_until(lambda status: not arguments.archive or status["archived_lsn"] > 0)
        injector.run_operator_round(kind)


def check_load(deployment: SupervisedDeployment, arguments: argparse.Namespace, seed: int,
               history: AnswerHistory) -> JsonObject:
    recorder = Recorder(deployment, f"--rate={arguments.rate}", f"--burst-rate={arguments.burst_rate}",
                        f"--seed={seed}", launcher=build_launcher("engine"))
    injector = OperatorActions(deployment, recorder, seed, history)
    if injector.previous_release:
        injector.run_rolling_upgrade()
    run_random_rounds(injector, arguments)
    while injector.damaged_node:
        injector.run_faults([])
    kinds = [kind for kind in SCHEDULED_FAULTS if arguments.archive or kind != "full_log"]
    for kind in islice(cycle(kinds), arguments.scheduled_rounds):
        injector.run_scheduled_round(kind)
    if arguments.operator_rounds:
        run_operator_rounds(injector, arguments)
    deployment.restart_until(is_redundant)
    injector.run_faults(["total_power_loss"])
    status = deployment.restart_until(is_redundant)
    recorder.stop_recording(FINAL_READ_TIMEOUT_SECONDS)
    report = recorder.check_history(arguments.archive, arguments.timeout_tolerance)
    report["counts"]["epochs"] = status["epoch"]
    return {**report, "faults": injector.counts}


def check_clients(deployment: SupervisedDeployment, arguments: argparse.Namespace, seed: int,
                  history: AnswerHistory) -> JsonObject:
    with deployment.create_side_log("bonus", has_own_archive=True) as other_log:
        other_log.run_command("init")
        injector = AuditActions(deployment, other_log, seed, history)
        if injector.previous_release:
            injector.run_rolling_upgrade()
        # These come first, because they require intact disks, and this load recycles damage slowly.
        run_operator_rounds(injector, arguments)
        run_random_rounds(injector, arguments)
        deployment.restart_until(is_redundant)
        injector.stop_recording()
    return {"violations": [], "counts": {}, "faults": injector.counts, "max_timeout_overrun_ms": 0}


def check_wallet(deployment: SupervisedDeployment, arguments: argparse.Namespace, seed: int,
                 history: AnswerHistory) -> JsonObject:
    injector = WalletActions(deployment, seed, history, arguments.wallet_rate)
    run_operator_rounds(injector, arguments)
    run_random_rounds(injector, arguments)
    deployment.restart_until(is_redundant)
    injector.stop_recording()
    return {"violations": [], "counts": {}, "faults": injector.counts, "max_timeout_overrun_ms": 0}


def check_cluster(deployment: SupervisedDeployment, arguments: argparse.Namespace, seed: int) -> JsonObject:
    start_cluster(deployment, arguments)
    history = AnswerHistory(deployment.directory / "answers", "main", "operator")
    if arguments.previous_release:
        prepare_upgrade(deployment, arguments, history)
    check_workload = {"load": check_load, "clients": check_clients,
                      "wallet": check_wallet}[arguments.workload]
    report = check_workload(deployment, arguments, seed, history)
    for node in deployment.nodes:
        deployment.check_exit_status(node)
    answer_report = check_answers(history.load_events())
    return {**report, "violations": report["violations"] + answer_report["violations"],
            "counts": {**report["counts"], **answer_report["counts"]}}


def run_seed(arguments: argparse.Namespace, parent_directory: Path, seed: int) -> JsonObject:
    try:
        with ExitStack() as exit_stack:
            deployment_class = S3Deployment if arguments.s3 else SupervisedDeployment
            deployment = deployment_class(parent_directory / f"seed-{seed}", exit_stack,
                                          arguments.admin_timeout, arguments.file_system)
            report = check_cluster(deployment, arguments, seed)
        return report
    except Exception:
        traceback.print_exc()
        return {"violations": [{"rule": "incomplete_run", "seed": seed}], "counts": {}, "faults": {},
                "max_timeout_overrun_ms": 0}


def check_all_clusters(arguments: argparse.Namespace) -> None:
    start_time = time.monotonic()
    # A sanitizer report must end its process with a status that no injected fault produces.
    for sanitizer in "ASAN", "TSAN", "UBSAN":
        os.environ[f"{sanitizer}_OPTIONS"] = "halt_on_error=1:exitcode=66"
    directory = Path(tempfile.mkdtemp(prefix="rwal-promises-", dir=arguments.parent_directory)).resolve()
    with ProcessPoolExecutor(arguments.clusters) as executor:
        reports = list(executor.map(partial(run_seed, arguments, directory),
                                    range(arguments.seed, arguments.seed + arguments.clusters)))
    faults, counts = (sum((Counter[str](report[key]) for report in reports), Counter[str]())
                      for key in ("faults", "counts"))
    violations = [violation for report in reports for violation in report["violations"]]
    print(json.dumps({"violations": violations, "fault_count": faults.total(),
                      "faults": faults, "counts": counts,
                      "max_timeout_overrun_ms": max(report["max_timeout_overrun_ms"] for report in reports),
                      "seconds": round(time.monotonic() - start_time)}, sort_keys=True))
    if violations:
        sys.exit(f"the check failed; logs and histories are in {directory}")
    shutil.rmtree(directory)


if __name__ == "__main__":
    check_all_clusters(parse_arguments())
