"""No restore, recovery or copied directory leaves two logs that confirm the same lsns."""

import json
import shutil
import signal

from certificates import remove_certificate
from deployment import (NODES, TIMEOUT_SECONDS, format_commit_line, get_node_status, has_problem,
                        list_members, parse_json_lines)
from etcd_control import read_record, write_record


def get_other_address(deployment, node):
    return f"127.0.0.1:{deployment.base_port + 20 + NODES.index(node)}"


def list_other_addresses(deployment):
    return [f"--set=nodes.{node}.{setting}" for node in NODES
            for setting in (f"address={get_other_address(deployment, node)}", "metrics_address=")]


def list_other_site(deployment):
    """Returns the options for nodes with other addresses and data directories, and the same etcd."""
    return [*list_other_addresses(deployment),
            *(f"--set=nodes.{node}.data_directory=other-{node}" for node in NODES)]


def list_restored_site(deployment):
    return ["--set=log_name=restored", *list_other_site(deployment)]


def format_other_servers(deployment):
    return "--servers=" + ",".join(get_other_address(deployment, node) for node in NODES)


def append_at_other_site(deployment, record):
    result = deployment.run_executable("append", "--timeout=60s", format_other_servers(deployment),
                                       input_text=format_commit_line(record))
    return json.loads(result.stdout)["lsn"]


def start_nodes(deployment, *options):
    return {node: deployment.start_node(node, *options) for node in NODES}


def wait_until_durable(deployment, lsn):
    deployment.wait_for_status(lambda status: all(node["durable_lsn"] == lsn for node in status["nodes"]))


def wait_until_stopped(deployment, nodes):
    return deployment.wait_for_status(
        lambda status: status["nodes"] and all(get_node_status(status, node)["role"] == "stopped"
                                               for node in nodes))


def test_drill_needs_source_and_leaves_production_restorable(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("before")
    drill = list_restored_site(deployment)
    refusal = deployment.run_command("restore", "--node=n1", *drill, expected_status=1)
    assert "is running" in refusal and "--source" in refusal

    restore_copy = ("restore", "--node=n1", f"--source={file_url}/")
    assert "empty store" in deployment.run_command(*restore_copy, *drill, expected_status=2)
    (deployment.directory / "archive-drill").mkdir()
    drill.append(f"--set=archive_url={file_url}-drill")
    deployment.run_command(*restore_copy, *drill)
    start_nodes(deployment, *drill)
    assert append_at_other_site(deployment, "drill") == 2
    history = deployment.run_executable("read", "--from=1", "--timeout=60s", format_other_servers(deployment))
    assert [commit["records"] for commit in parse_json_lines(history.stdout)] == [["before"], ["drill"]]

    status = deployment.get_status()
    assert status["writable"] and not has_problem(status, "superseded")
    assert f"log_id={status['log_id']} " in deployment.run_command("restore", "--node=n1", "--dry-run")


def test_old_nodes_do_not_start_after_a_restore_until_the_log_is_reinstated(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    restore = ("restore", "--node=n1", *list_restored_site(deployment))
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    assert "--assume-stopped" in deployment.run_command(*restore, expected_status=1)
    deployment.kill_nodes()
    unmarked_record = read_record(deployment)
    deployment.run_command(*restore)
    for command in "serve", "recover":
        assert "superseded" in deployment.run_command(command, "--node=n2", expected_status=1)

    # The old machines have their own etcd, which the restore could not mark.
    write_record(deployment, unmarked_record)
    start_nodes(deployment)
    assert has_problem(wait_until_stopped(deployment, NODES), "the archive marks")
    deployment.run_command("reinstate")
    deployment.append_records(["second"])
    assert deployment.read_records() == ["first", "second"]
    log_id = deployment.get_status()["log_id"]
    assert f"log_id={log_id} " in deployment.run_command("restore", "--node=n1", "--dry-run")


def test_recovery_beside_a_paused_pair_needs_an_assumption_and_stops_the_pair(deployment):
    deployment.start_cluster()
    deployment.append_records(["first"])
    wait_until_durable(deployment, 1)
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    active = read_record(deployment)["active"]
    pair = [active["primary"]["node"], active["standbys"][0]["node"]]
    (spare,) = set(NODES) - set(pair)
    deployment.kill_node(spare)
    recover = ("recover", f"--node={spare}", "--accept-loss-after=1", f"--assume-stopped={pair[0]}",
               "--keep-unverified")
    assert f"pass --assume-stopped {pair[1]}" in deployment.run_command(*recover, expected_status=1)
    assert "not a node" in deployment.run_command(*recover, "--assume-stopped=n9", expected_status=2)
    deployment.run_command(*recover, f"--assume-stopped={pair[1]}")
    deployment.signal_nodes(signal.SIGCONT, *pair)
    assert has_problem(wait_until_stopped(deployment, pair), "superseded")


def test_recovery_is_refused_while_the_pair_rejects_the_certificate(deployment):
    deployment.start_cluster("--tls")
    deployment.append_records(["first"])
    wait_until_durable(deployment, 1)
    deployment.kill_node("n3")
    remove_certificate(deployment, "n3")
    deployment.run_executable("certs", "issue", "--directory=cluster/certs", "--log-name=other",
                              "--role=node", "--name=n3")
    assert "--assume-stopped" in deployment.run_command("recover", "--node=n3", "--accept-loss-after=1",
                                                        expected_status=1)


def flush_commits_only_on_the_primary(deployment):
    """Confirms lsn 1, and kills all nodes. Returns the primary, and the ids of its lsns 2 to 11."""
    writer = deployment.start_command("append", "--timeout=3s")
    writer.stdin.write(format_commit_line("first"))
    assert "confirmed" in writer.stdout.readline()
    primary = deployment.wait_until_synchronized()["primary"]
    deployment.signal_nodes(signal.SIGSTOP, *set(NODES) - {primary})
    writer.stdin.write(format_commit_line("refused") * 10)
    commit_ids = [json.loads(writer.stdout.readline())["commit_id"] for _ in range(10)]
    writer.kill()
    deployment.kill_nodes()
    return primary, commit_ids


def test_recovery_on_a_partitioned_primary_keeps_no_refused_commit(deployment):
    deployment.start_cluster("--set=failure_timeout=2s")
    primary, commit_ids = flush_commits_only_on_the_primary(deployment)
    directory = deployment.get_data_directory(primary)
    saved_directory = directory.rename(deployment.directory / "saved")
    start_nodes(deployment, "--set=failure_timeout=250ms")
    deployment.append_records(["lost"] * 5)
    assert json.loads(deployment.run_command("resolve", commit_ids[0]))["outcome"] == "refused"
    deployment.kill_nodes()
    for node in NODES:
        shutil.rmtree(deployment.get_data_directory(node))
    saved_directory.rename(directory)

    report = deployment.run_command("recover", f"--node={primary}", "--accept-loss-after=1")
    assert "discarded: lsn=2 to lsn=11" in report and "every commit after lsn=1," in report
    start_nodes(deployment, "--set=failure_timeout=250ms")
    deployment.append_records(["new"])
    assert deployment.read_records() == ["first", "new"]
    assert "confirmed" not in deployment.run_command("resolve", commit_ids[0], expected_status=None)


def test_recovery_report_names_a_stale_record(deployment):
    deployment.start_cluster()
    spare = deployment.wait_until_synchronized()["spare"]
    backup = read_record(deployment)
    deployment.run_command("switchover", f"--to={spare}", "--timeout=60s")
    deployment.append_records(["first"])
    deployment.kill_nodes()
    write_record(deployment, backup)
    report = deployment.run_command("recover", f"--node={spare}", expected_status=2)
    assert "etcd's record is stale" in report and "last members" not in report


def test_copied_directories_are_refused_and_leave_the_original_unaffected(deployment):
    deployment.start_cluster()
    deployment.append_records(["first"])
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    for node in NODES:
        shutil.copytree(deployment.get_data_directory(node), deployment.get_data_directory(f"other-{node}"))
    deployment.signal_nodes(signal.SIGCONT, *NODES)
    deployment.wait_until_synchronized()
    members = list_members(deployment.get_status())

    copies = start_nodes(deployment, *list_other_site(deployment))
    assert [copies[node].wait(TIMEOUT_SECONDS) for node in members] == [1, 1]
    assert "may be a copy" in deployment.read_node_logs()
    deployment.run_command("switchover", "--timeout=60s")
    deployment.append_records(["second"])
    assert deployment.read_records() == ["first", "second"]


def test_node_add_changes_the_address_of_a_stopped_node(deployment):
    deployment.start_cluster()
    deployment.kill_node("n3")
    address = get_other_address(deployment, "n3")
    deployment.run_command("node", "add", "--node=n3", f"--address={address}", "--timeout=60s")
    deployment.wait_for_status(lambda status: get_node_status(status, "n3")["address"] == address)
    deployment.start_node("n3", f"--set=nodes.n3.address={address}")
    deployment.wait_until_synchronized()


def test_node_add_moves_a_cluster_without_a_primary(deployment):
    deployment.start_cluster()
    deployment.append_records(["first"])
    deployment.kill_nodes()
    add_node = ("node", "add", "--timeout=100ms")
    for node in NODES:
        deployment.run_command(*add_node, f"--node={node}",
                               f"--address={get_other_address(deployment, node)}")
    assert "belongs to node n1" in deployment.run_command(
        *add_node, "--node=n2", f"--address={get_other_address(deployment, 'n1')}", expected_status=1)
    deployment.run_command(*add_node, "--node=n9", f"--address=127.0.0.1:{deployment.base_port + 30}",
                           expected_status=1)
    start_nodes(deployment, *list_other_addresses(deployment))
    assert append_at_other_site(deployment, "second") == 2
