#!/usr/bin/python3
"""Injects random faults into local clusters under load, and checks the recorded histories.

Prints a JSON summary. The exit status is 1 after a violation, and the logs and histories are then kept.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle, islice
from pathlib import Path

from isolated_cluster import FLUSH_DELAYS, NODE_NAMES, Host, IsolatedCluster, is_redundant, run_command
from random_faults import SCHEDULED_FAULTS, FaultInjector

# When the first process of the PID namespace ends, the kernel ends all others.
UNSHARE_COMMAND = ("unshare", "--net", "--pid", "--mount-proc", "--kill-child")
FINAL_READ_TIMEOUT_SECONDS = 300


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary-directory", type=Path, default=Path(__file__).parents[2] / "build/bin",
                        help="location of rwal and rwal-promises")
    parser.add_argument("--parent-directory", default="/var/tmp", help="location of the output files")
    parser.add_argument("--file-system", choices=FLUSH_DELAYS, default="tmpfs",
                        help="of the nodes' disks; ext4 uses images among the output files, and needs root")
    parser.add_argument("--faults", type=int, default=1000, help="minimum total over all clusters")
    parser.add_argument("--scheduled-rounds", type=int, default=9,
                        help=f"extra rounds of each cluster, which start with {SCHEDULED_FAULTS} in turn")
    parser.add_argument("--clusters", type=int, default=2, help="clusters that run in parallel")
    parser.add_argument("--rate", type=int, default=20_000, help="commits per second between bursts")
    parser.add_argument("--burst-rate", type=int, default=250_000, help="commits per second in a burst")
    parser.add_argument("--timeout-tolerance", default="250ms", help="allowed delay of an outcome")
    parser.add_argument("--admin-timeout", default="300ms", help="of status, inject and switchover")
    parser.add_argument("--seed", type=int, default=1, help="seed of the first cluster")
    parser.add_argument("--cluster-directory", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def check_cluster(arguments):
    """Runs inside the namespaces, and writes report.json."""
    cluster = IsolatedCluster(arguments.binary_directory.resolve(), arguments.cluster_directory,
                              arguments.admin_timeout, arguments.file_system)
    cluster.create_log()
    recorder = Host("client", cluster.directory, [
        cluster.promises_tool, "record", "--config", cluster.config_path, "--history", cluster.history_path,
        "--timeout=30s", "--rate", arguments.rate, "--burst-rate", arguments.burst_rate,
        "--seed", arguments.seed, *(f"--node={name}" for name in NODE_NAMES)])
    recorder.start_if_stopped()
    cluster.wait_until(lambda status: status["commit_lsn"] > 0)
    injector = FaultInjector(cluster, arguments.seed)
    while injector.counts.total() * arguments.clusters < arguments.faults:
        injector.run_round()
        recorder.check_exit_status()
    while injector.damaged_node:
        injector.run_faults([])
    for kind in islice(cycle(SCHEDULED_FAULTS), arguments.scheduled_rounds):
        injector.run_scheduled_round(kind)
    cluster.wait_until(is_redundant)
    injector.run_faults(["total_power_loss"])
    status = cluster.wait_until(is_redundant)
    recorder.process.terminate()
    recorder.process.wait(FINAL_READ_TIMEOUT_SECONDS)
    for host in (recorder, *cluster.nodes):
        host.check_exit_status()
    result = run_command(cluster.promises_tool, "check", "--history", cluster.history_path, "--archive",
                         "--timeout-tolerance", arguments.timeout_tolerance, check=False)
    report = json.loads(result.stdout)
    report["counts"]["epochs"] = status["epoch"]
    (cluster.directory / "report.json").write_text(json.dumps({**report, "faults": injector.counts}))


def run_in_namespaces(parent_directory, seed, file_system):
    directory = parent_directory / f"seed-{seed}"
    directory.mkdir()
    # A user namespace cannot mount ext4.
    unshare_command = UNSHARE_COMMAND if file_system == "ext4" else (*UNSHARE_COMMAND, "--map-root-user")
    # A sanitizer report must end its process with a status that no injected fault produces.
    environment = {"PATH": os.environ["PATH"] + ":/usr/sbin",
                   **{f"{name}_OPTIONS": "halt_on_error=1:exitcode=66" for name in ("ASAN", "TSAN", "UBSAN")}}
    with (directory / "faults.log").open("w") as log:
        returncode = subprocess.call([*unshare_command, sys.executable, *sys.argv, f"--seed={seed}",
                                      f"--cluster-directory={directory}"], stdout=log, env=environment)
    if returncode != 0:
        return {"violations": [{"rule": "incomplete_run", "seed": seed}], "counts": {}, "faults": {},
                "max_timeout_overrun_ms": 0}
    return json.loads((directory / "report.json").read_text())


def check_all_clusters(arguments):
    start_time = time.monotonic()
    directory = Path(tempfile.mkdtemp(prefix="rwal-promises-", dir=arguments.parent_directory)).resolve()
    with ThreadPoolExecutor(arguments.clusters) as executor:
        reports = list(executor.map(lambda seed: run_in_namespaces(directory, seed, arguments.file_system),
                                    range(arguments.seed, arguments.seed + arguments.clusters)))
    faults, counts = (sum((Counter(report[key]) for report in reports), Counter())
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
    parsed_arguments = parse_arguments()
    (check_cluster if parsed_arguments.cluster_directory else check_all_clusters)(parsed_arguments)
