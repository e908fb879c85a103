"""The log decides what its archive holds, whatever a store or the configuration of one node says."""

import json
import shutil
import signal
from contextlib import ExitStack

from deployment import NODES, Deployment, has_problem, wait_until
from etcd_control import read_record, run_etcdctl

LARGE_RECORD = "x" * 1_000_000


def recycle_through(deployment, lsn):
    while deployment.get_status()["first_lsn"] <= lsn:
        deployment.append_records([LARGE_RECORD] * 20, expected_status=None)


def restart_nodes(deployment, *options):
    for node in NODES:
        deployment.kill_node(node)
    for node in NODES:
        deployment.start_node(node, *options)
    deployment.wait_until_synchronized()


def list_data_objects(deployment):
    return sorted((deployment.directory / "archive").glob("*/data/**/*.batch-*"))


def start_copy(deployment, exit_stack):
    """Starts copies of the directories at other addresses, with a copy of etcd's record under another key."""
    copy = Deployment(deployment.directory / "copy", exit_stack, deployment.base_port + 20)
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    for node in NODES:
        shutil.copytree(deployment.get_data_directory(node), copy.get_data_directory(node))
    texts = ['log_name = "copy"\n' + deployment.config_path.read_text(), json.dumps(read_record(deployment))]
    deployment.signal_nodes(signal.SIGCONT, *NODES)
    for offset in range(2 * len(NODES)):
        texts = [text.replace(f':{deployment.base_port + offset}"', f':{copy.base_port + offset}"')
                 for text in texts]
    copy.config_path.write_text(texts[0])
    run_etcdctl(deployment, "put", "/rwal/logs/copy", texts[1])
    for node in NODES:
        copy.start_node(node)
    return copy


def test_original_serves_its_own_records_after_a_copy_wrote_to_its_archive(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_records(["shared"])
    with ExitStack() as exit_stack:
        copy = start_copy(deployment, exit_stack)
        copy.append_and_archive("copy")
    shutil.rmtree(copy.directory)
    deployment.append_records(["original", "original"])
    recycle_through(deployment, 3)
    assert deployment.read_records("--from=1", "--to=3") == ["shared", "original", "original"]
    deployment.wait_for_status(lambda status: has_problem(status, "different commits"))

    read_offline = ("read", f"--archive={file_url}", "--from=2", "--to=2")
    assert "second branch" in deployment.run_executable(*read_offline, expected_status=1).stderr
    token = deployment.run_command("archive", "digest")
    assert "original" in deployment.run_executable(*read_offline, f"--digest={token}").stdout
    assert deployment.run_executable("inspect", file_url).stdout.count("branch last_lsn") == 2
    deployment.run_command("archive", "prune")
    assert "original" in deployment.run_executable(*read_offline).stdout
    deployment.wait_for_status(lambda status: not has_problem(status, "different commits"))


def test_empty_store_receives_the_live_log_before_it_is_recycled(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.run_command("checkpoint", "--consumer=engine", "--lsn=0")
    records = [str(lsn) for lsn in range(1, 1001)]
    deployment.append_and_archive(*records)

    def change_store(name):
        (deployment.directory / name).mkdir()
        option = f"--set=archive_url=file://{deployment.directory / name}"
        deployment.run_command("archive", "init", option)
        restart_nodes(deployment, option)

    change_store("second")
    recycle_through(deployment, 1000)
    assert deployment.read_records("--from=1", "--to=1000") == records

    # Recycled history cannot be uploaded again. It is reported until its objects are copied.
    change_store("third")
    deployment.wait_for_status(lambda status: has_problem(status, "missing from the store"))
    assert "loss" in deployment.run_command("read", "--from=1", "--to=1", "--timeout=2s", expected_status=1)
    shutil.copytree(deployment.directory / "second", deployment.directory / "third", dirs_exist_ok=True)
    assert deployment.read_records("--from=1", "--to=1000") == records


def test_deleted_newest_object_is_uploaded_again(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("payout")
    verify = ("verify", file_url, "--digest", deployment.run_command("archive", "digest"))
    deployment.signal_nodes(signal.SIGSTOP, *NODES)
    list_data_objects(deployment)[-1].unlink()
    message = deployment.run_executable(*verify, expected_status=None).stderr
    deployment.signal_nodes(signal.SIGCONT, *NODES)
    assert "loss" in message
    wait_until(lambda: deployment.run_executable(*verify, expected_status=None).returncode == 0)


def test_node_without_archive_url_leaves_archived_reads_to_the_others(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_records(["first"])
    recycle_through(deployment, 1)
    # Readers prefer the spare.
    spare = deployment.wait_until_synchronized()["spare"]
    deployment.kill_node(spare)
    deployment.start_node(spare, "--set=archive_url=")
    deployment.wait_until_synchronized()
    assert deployment.read_records("--from=1", "--to=1") == ["first"]
    assert deployment.read_records("--to=1") == ["first"]
    assert "unavailable" in deployment.run_command("read", "--to=1", f"--node={spare}", "--timeout=1s",
                                                   expected_status=1)

    deployment.run_command("switchover", f"--to={spare}", "--timeout=60s")
    deployment.run_command("checkpoint", "--consumer=audit", "--lsn=0", "--timeout=60s")
    deployment.append_and_archive("last")


def test_restore_keeps_a_consumer_that_no_commit_followed(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_and_archive("first")
    deployment.run_command("checkpoint", "--consumer=late", "--lsn=1")
    object_count = len(list_data_objects(deployment))
    wait_until(lambda: len(list(deployment.directory.glob("archive/*/index/**/*.batch-*"))) > object_count)
    for node in NODES:
        deployment.kill_node(node)
        shutil.rmtree(deployment.get_data_directory(node))
    deployment.run_command("restore", "--node=n1", "--set=log_name=restored")
    deployment.config_path.write_text('log_name = "restored"\n' + deployment.config_path.read_text())
    for node in NODES:
        deployment.start_node(node)
    assert "late" in deployment.run_command("consumer", "list", "--timeout=60s")
