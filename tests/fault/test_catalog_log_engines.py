"""Runs two wallet instances on a created log through random faults. RWAL_FAULT_SEEDS lists other seeds."""

import random
import signal
import time

import pytest

from deployment import NODES
from engine_faults import ENGINE_SIGNALS, EnginePair
from engine_instances import check_wallet, start_wallet
from test_many_log_promises import (ROUND_COUNT, SEEDS, cut_power, fail_flush, pause_node, restart_node,
                                    run_log_command, wait_until_redundant, wipe_node)


def start_catalog_wallet(deployment, name, *options, **keyword_options):
    return start_wallet(deployment, name, "--log=log-1", *options, **keyword_options)


def check_catalog_wallet(deployment, database):
    check_wallet(deployment, database, "--log=log-1")


def stop_and_start_log(deployment, nodes):
    run_log_command(deployment, "stop", "log-1")
    run_log_command(deployment, "start", "log-1")


@pytest.mark.parametrize("seed", SEEDS)
def test_acknowledged_payouts_survive_faults_of_nodes_and_instances(deployment, seed):
    generator = random.Random(seed)
    deployment.start_cluster("--logs=1", "--set=disk_model.flush_delay=1ms")
    pair = EnginePair(deployment, "wallet", start_catalog_wallet, check_catalog_wallet)
    faults = [cut_power, fail_flush, pause_node, restart_node, wipe_node, stop_and_start_log] * ROUND_COUNT
    for inject_fault in generator.sample(faults, len(faults)):
        log = wait_until_redundant(deployment)["log-1"]
        process = pair.wait_for_active_instance().process
        node = generator.choice([log["primary"], log["primary"], *log["standbys"]])
        process.send_signal(generator.choice([*ENGINE_SIGNALS, signal.SIGCONT]))
        inject_fault(deployment, [node, *(other for other in NODES if other != node)])
        time.sleep(generator.uniform(0, 1))
        process.send_signal(signal.SIGCONT)
    pair.stop_and_check()
