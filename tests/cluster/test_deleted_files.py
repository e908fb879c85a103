"""Files that are deleted while their node runs."""

from deployment import TIMEOUT_SECONDS, wait_until


def test_node_restores_deleted_metadata_files_and_exits_without_its_directory(deployment):
    deployment.start_cluster()
    deployment.append_records(["first"])
    directory = deployment.config_path.with_name("n3")
    paths = [directory / name for name in ("identity", "snapshot-0", "snapshot-1")]
    for path in paths:
        path.unlink()
    wait_until(lambda: all(path.exists() for path in paths))
    deployment.kill_node("n3")
    process = deployment.start_node("n3")
    assert deployment.read_records("--node=n3") == ["first"]

    directory.rename(directory.with_name("moved"))
    assert process.wait(TIMEOUT_SECONDS) == 1
    deployment.append_records(["second"])
