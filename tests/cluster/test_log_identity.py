"""Nodes and clients stay with their own cluster, and a replaced cluster confirms nothing."""

import re
import select
import shutil
import signal
import socket

from deployment import NODES, format_commit_line, has_problem, list_members
from engine_instances import WALLET
from etcd_control import read_record, write_record
from test_one_history import (append_at_other_site, format_other_servers, get_other_address,
                              list_other_addresses, list_other_site, list_restored_site, start_nodes)
from wallet_servers import WalletServer


def get_port(deployment, node):
    return deployment.base_port + 2 * NODES.index(node)


def assign_other_address(deployment, node, *options, expected_status=0):
    return deployment.run_command("node", "add", f"--node={node}", *options,
                                  f"--address={get_other_address(deployment, node)}",
                                  expected_status=expected_status)


def test_copy_of_the_members_does_not_connect_to_the_recorded_spare_of_the_original(deployment):
    deployment.start_cluster("--set=failure_timeout=5s")
    spare = deployment.wait_until_synchronized()["spare"]
    deployment.run_command("node", "add", f"--node={spare}", "--timeout=60s",
                           f"--address=127.0.0.1:{get_port(deployment, spare)}")
    deployment.append_records(["first"])
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    deployment.kill_nodes()
    config = re.sub(rf"\[nodes\.{spare}\][^[]*", "", deployment.config_path.read_text())
    assert f"nodes.{spare}" not in config
    deployment.config_path.write_text(config)
    members = set(NODES) - {spare}
    for node in members:
        assign_other_address(deployment, node, "--timeout=100ms")
    options = [option for option in list_other_addresses(deployment) if spare not in option]
    with socket.create_server(("127.0.0.1", get_port(deployment, spare))) as original_spare:
        for node in members:
            deployment.start_node(node, "--set=failure_timeout=500ms", *options)
        assert append_at_other_site(deployment, "second") == 2
        assert not select.select([original_spare], [], [], 0)[0]
    deployment.run_command("node", "remove", f"--node={spare}", "--timeout=60s",
                           format_other_servers(deployment))


def test_member_does_not_move_while_it_runs_at_its_previous_address(deployment):
    deployment.start_cluster("--set=failure_timeout=5s")
    member = list_members(deployment.get_status())[0]
    without_primary = format_other_servers(deployment), "--timeout=100ms"
    assert "running" in assign_other_address(deployment, member, *without_primary, expected_status=1)
    assert not read_record(deployment).get("assigned_addresses")

    assign_other_address(deployment, member, "--timeout=60s")
    assert "is running" in deployment.run_command("serve", f"--node={member}", *list_other_site(deployment),
                                                  expected_status=1)


def test_silent_member_moves_only_if_it_is_assumed_stopped(deployment):
    deployment.start_cluster()
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    member = read_record(deployment)["active"]["primary"]["node"]
    try:
        refusal = assign_other_address(deployment, member, "--timeout=100ms", expected_status=1)
        assert f"--assume-stopped {member}" in refusal
        assign_other_address(deployment, member, "--timeout=100ms", f"--assume-stopped={member}")
    finally:
        deployment.kill_nodes()


def test_restarted_log_confirms_nothing_before_it_has_read_the_archive(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    deployment.append_records(["second"])
    deployment.kill_nodes()
    # The restore is at another site, whose etcd the old nodes do not use.
    unmarked_record = read_record(deployment)
    deployment.run_command("restore", "--node=n1", *list_restored_site(deployment))
    write_record(deployment, unmarked_record)
    mount_point = deployment.directory / "archive"
    store = mount_point.rename(deployment.directory / "unmounted")
    mount_point.mkdir()

    start_nodes(deployment)
    status = deployment.wait_for_status(
        lambda status: status["writable"] or has_problem(status, "the archive cannot be read"))
    assert not status["writable"]
    assert read_record(deployment) == unmarked_record

    deployment.kill_nodes()
    start_nodes(deployment, "--set=allow_start_without_archive=true")
    deployment.append_records(["third"])
    shutil.rmtree(mount_point)
    store.rename(mount_point)
    deployment.wait_for_status(lambda status: {node["role"] for node in status["nodes"]} == {"stopped"})


def test_client_with_nodes_of_two_logs_needs_a_name_or_an_id(deployment, monkeypatch):
    deployment.start_cluster()
    deployment.run_command("init", *list_restored_site(deployment))
    start_nodes(deployment, *list_restored_site(deployment))
    assert append_at_other_site(deployment, "other") == 1
    servers = [get_other_address(deployment, "n1"),
               *(f"127.0.0.1:{get_port(deployment, node)}" for node in NODES[1:])]
    append = "append", "--timeout=60s", f"--servers={','.join(servers)}"
    line = format_commit_line("own")
    assert "two logs" in deployment.run_executable(*append, input_text=line, expected_status=2).stderr

    deployment.run_command(*append, input_text=line)
    monkeypatch.setenv("RWAL_LOG_ID", deployment.get_status()["log_id"])
    deployment.run_executable(*append, input_text=line)
    assert deployment.read_records() == ["own", "own"]
    monkeypatch.delenv("RWAL_LOG_ID")
    deployment.run_command("bench", "--rate=10", "--duration=100ms", "--connections=1", *append[1:])
    assert append_at_other_site(deployment, "other") == 2


def test_wallet_of_another_log_executes_nothing_for_a_game_server(deployment):
    deployment.start_cluster()
    deployment.run_command("init", *list_restored_site(deployment))
    start_nodes(deployment, *list_restored_site(deployment))
    assert append_at_other_site(deployment, "other") == 1
    own_config_path, deployment.config_path = deployment.config_path, deployment.directory / "other.toml"
    deployment.config_path.write_text(
        f'log_name = "restored"\nnodes.n1.address = "{get_other_address(deployment, "n1")}"\n')
    other_address = WalletServer(deployment, "other", "--timeout=30s").wait_for_state("active")
    deployment.config_path = own_config_path
    WalletServer(deployment, "own", "--timeout=30s", f"--advertise={other_address}").wait_for_state("active")
    first_lsn = append_at_other_site(deployment, "other")
    bench = deployment.run_program(WALLET, "bench", f"--config={own_config_path}", "--rate=100",
                                   "--duration=200ms", "--timeout=2s", expected_status=None)
    assert append_at_other_site(deployment, "other") == first_lsn + 1, bench.stdout


def test_etcd_backup_with_a_cancelled_mark_stops_no_working_pair(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--set=failure_timeout=5s")
    deployment.append_and_archive("first")
    deployment.kill_nodes()
    deployment.run_command("restore", "--node=n1", *list_restored_site(deployment))
    backup = read_record(deployment)
    deployment.run_command("reinstate")
    start_nodes(deployment)
    deployment.wait_until_synchronized()
    write_record(deployment, backup)
    status = deployment.wait_for_status(lambda status: has_problem(status, "etcd"))
    assert has_problem(status, "stale") and not has_problem(status, "superseded")
    deployment.append_records(["second"])
    deployment.run_command("etcd", "rebuild")
    deployment.run_command("switchover", "--timeout=60s")
    assert deployment.read_records() == ["first", "second"]


def test_node_commands_change_both_the_log_and_etcd_or_neither(deployment):
    deployment.start_cluster("--set=failure_timeout=5s")
    roles = deployment.wait_until_synchronized()
    address = get_other_address(deployment, "n1")
    move_member = "node", "add", f"--node={roles['standby']}", f"--address={address}", "--timeout=60s"
    history = deployment.run_command("history", "--timeout=60s")
    move_spare = "node", "add", f"--node={roles['spare']}", f"--address={address}", "--timeout=60s"
    for command in move_member, move_spare, ("node", "remove", f"--node={roles['spare']}", "--timeout=60s"):
        result = deployment.run_executable(*command, f"--servers=127.0.0.1:{deployment.base_port}",
                                           expected_status=None)
        assert result.returncode != 0 and "--config is required" in result.stderr
        assert deployment.run_command("history", "--timeout=60s") == history

    for command in ("add", f"--address={address}"), ("remove",):
        deployment.run_command("node", *command, "--node=n4", "--timeout=60s")
    deployment.wait_for_status(lambda status: len(status["nodes"]) == len(NODES))
    deployment.run_command(*move_member)
    deployment.run_command("node", "purge", "--node=n4", "--timeout=60s")
    record = read_record(deployment)
    assert not record.get("removed_nodes") and record["assigned_addresses"] == {roles["standby"]: address}


def test_member_moves_although_etcd_lists_its_name_as_removed(deployment):
    deployment.start_cluster()
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    deployment.kill_nodes()
    record = read_record(deployment)
    member = record["active"]["primary"]["node"]
    write_record(deployment, record | {"removed_nodes": [member]})
    assign_other_address(deployment, member, "--timeout=100ms")
