"""`rwal recover`, `rwal inspect` and `rwal verify`."""

import re
import shutil
import subprocess

from deployment import BASE_PORT, NODES, format_commit_line, wait_until
from etcd_control import read_record, write_record
from many_logs import append_to_log, wait_for_logs


def make_records(count):
    """Each record has 1 MB, so a segment holds eight."""
    return [f"{index:010}" * 100_000 for index in range(count)]


def get_directory(deployment, node):
    return deployment.config_path.with_name(node)


def kill_synchronized_nodes(deployment, nodes=NODES):
    """Waits until `nodes` hold every commit, and kills them."""
    last_lsn = deployment.get_status()["commit_lsn"]
    wait_until(lambda: all(node["durable_lsn"] == last_lsn
                           for node in deployment.get_status()["nodes"] if node["node"] in nodes))
    deployment.kill_nodes(nodes)


def preview_recovery(deployment, *options):
    return deployment.run_command("recover", "--node=n1", "--keep-unverified", *options, expected_status=2)


def recover_and_restart(deployment, last_lsn):
    report = deployment.run_command("recover", "--node=n1", f"--accept-loss-after={last_lsn}",
                                    "--keep-unverified")
    deployment.run_executable("verify", "cluster/n1")
    for node in NODES[1:]:
        assert "belongs to log_id" in deployment.run_command("serve", f"--node={node}", expected_status=1)
        shutil.rmtree(get_directory(deployment, node))
    for node in NODES:
        deployment.start_node(node)
    deployment.append_records(["new"])
    return report


def read_files(directory):
    return {path.name: hash(path.read_bytes()) for path in directory.iterdir()}


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def test_recovery_from_a_stale_node_needs_confirmation_and_fences_old_clients(deployment):
    deployment.start_cluster("--tls")
    old_client = deployment.start_command("append", "--timeout=10s")
    old_client.stdin.write(format_commit_line("kept"))
    assert "confirmed" in old_client.stdout.readline()
    assert "locked" in deployment.run_command("recover", "--node=n1", expected_status=1)
    kill_synchronized_nodes(deployment, ["n1"])
    deployment.append_records(["lost"])
    old_epoch = deployment.get_status()["epoch"]
    assert "stop all nodes" in deployment.run_command("recover", "--node=n1", expected_status=1)
    kill_synchronized_nodes(deployment, ["n2", "n3"])

    files = read_files(get_directory(deployment, "n1"))
    assert "may be lost: every commit after lsn=1," in preview_recovery(deployment)
    assert "pass --accept-loss-after=1" in preview_recovery(deployment, "--accept-loss-after=2")
    assert read_files(get_directory(deployment, "n1")) == files

    recover_and_restart(deployment, 1)
    assert "log_mismatch" in old_client.communicate(format_commit_line("fenced"))[0]
    assert deployment.read_records() == ["kept", "new"]
    assert deployment.get_status()["epoch"] > old_epoch


def test_repeated_recovery_without_an_etcd_record_keeps_the_archived_history(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_records(["archived"])
    wait_until(lambda: deployment.get_status()["archived_lsn"] == 1)
    deployment.append_records(["live"])
    kill_synchronized_nodes(deployment)
    old_record = read_record(deployment)
    deployment.run_command("recover", "--node=n1", "--accept-loss-after=2", "--keep-unverified")
    # A command that is killed before its last swap leaves the old record, marked as superseded.
    write_record(deployment, old_record | {"supersessions": read_record(deployment)["supersessions"]})
    assert "was interrupted" in preview_recovery(deployment)
    subprocess.run(["etcdctl", f"--endpoints=127.0.0.1:{BASE_PORT + 40}", "del", "/rwal/logs/default"],
                   check=True)
    assert "etcd has no record" in recover_and_restart(deployment, 2)
    wait_until(lambda: deployment.get_status()["archived_lsn"] == 3)
    assert deployment.read_records() == ["archived", "live", "new"]

    description = deployment.run_executable("inspect", file_url).stdout
    assert description.count("parent_log_id") == 2 and "last_lsn=3" in description
    assert "intact: lsn=1 to lsn=3" in deployment.run_executable("verify", file_url).stdout
    for path in deployment.directory.glob("archive/*/data/**/*.lsn-*"):
        flip_bit(path, -1)
    assert "corruption" in deployment.run_executable("verify", file_url, expected_status=1).stderr


def test_recovery_trims_recyclable_damage_and_ends_the_log_at_other_damage(deployment):
    deployment.start_cluster()
    records = make_records(100)
    deployment.append_records(records)
    deployment.run_command("checkpoint", "--consumer=slow", "--lsn=10")
    deployment.run_command("checkpoint", "--consumer=fast", "--lsn=90")
    deployment.append_records(["last"])
    kill_synchronized_nodes(deployment)
    directory = get_directory(deployment, "n1")
    files = read_files(directory)
    description = deployment.run_executable("inspect", "cluster/n1").stdout
    assert "first_lsn=1 last_lsn=101 " in description and "slow" in description
    assert deployment.run_executable("verify", "cluster/n1").stdout == "intact: lsn=1 to lsn=101\n"
    assert read_files(directory) == files

    (directory / "segment-0000").unlink()
    flip_bit(directory / "segment-0002", 500_000)
    damage = deployment.run_executable("verify", "cluster/n1", expected_status=1).stdout
    assert "lsn=1 to lsn=8 in segment-0000" in damage and "lsn=17 to lsn=24 in segment-0002" in damage
    report = recover_and_restart(deployment, 16)
    assert "lost: lsn=17 to lsn=101" in report and 'consumer="fast" has applied lost commits' in report
    is_equal = deployment.read_records() == [*records[8:16], "new"]
    assert is_equal


def test_offline_commands_create_nothing_at_a_location_without_a_log(deployment):
    for command in "inspect", "verify":
        assert "missing" in deployment.run_executable(command, "missing", expected_status=1).stderr
        for location in ".", f"file://{deployment.directory}":
            assert "holds no log" in deployment.run_executable(command, location, expected_status=1).stderr
    assert list(deployment.directory.iterdir()) == []


def test_printed_steps_keep_the_created_logs(deployment):
    deployment.start_cluster("--logs=1")
    append_to_log(deployment, "log-1", "created")
    deployment.append_records(["initial"])
    kill_synchronized_nodes(deployment)
    report = deployment.run_command("recover", "--node=n1", "--accept-loss-after=1", "--keep-unverified")
    patterns = re.search(r"move the files (\S+), (\S+) and (\S+) out", report).groups()
    for node in NODES[1:]:
        for path in [path for pattern in patterns for path in get_directory(deployment, node).glob(pattern)]:
            path.unlink()
    for node in NODES:
        deployment.start_node(node)
    wait_for_logs(deployment, lambda log: log["can_fail_over"])
    assert deployment.read_records() == ["initial"]
    assert deployment.read_records("--log=log-1") == ["created"]
