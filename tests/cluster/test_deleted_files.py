"""Files that are deleted while their node runs."""

import shutil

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


def test_node_restores_lost_identity_from_its_log(deployment):
    deployment.start_cluster()
    deployment.append_records(["first"])
    identity = deployment.get_data_directory("n3") / "identity"
    for byte_count in (8192, 0, None):
        assert deployment.read_records("--node=n3", "--to=1") == ["first"]
        wait_until(lambda: b"first" in identity.with_name("segment-0000").read_bytes())
        deployment.kill_node("n3")
        expected = identity.read_bytes()
        identity.unlink()
        if byte_count is not None:
            identity.write_bytes(bytes(byte_count))
        deployment.start_node("n3")
        assert deployment.read_records("--node=n3", "--to=1") == ["first"]
        assert identity.read_bytes() == expected


def test_node_without_intact_identity_names_a_remedy_that_works(deployment):
    deployment.start_cluster()
    deployment.append_records(["first"])
    deployment.kill_node("n3")
    directory = deployment.get_data_directory("n3")
    # Without a readable epoch, nothing identifies the directory's log.
    for path in directory.iterdir():
        with path.open("r+b") as file:
            file.write(bytes(8192))
    assert deployment.start_node("n3").wait(TIMEOUT_SECONDS) == 1
    assert "move the directory away" in deployment.read_node_logs()
    directory.rename(directory.with_name("moved"))
    deployment.start_node("n3")
    assert deployment.read_records("--node=n3") == ["first"]


def test_node_survives_an_error_in_the_middle_of_a_directory_listing(deployment):
    deployment.start_cluster("--nodes=2", "--set=failure_timeout=30s")
    deployment.append_records(["first"])
    deployment.kill_node("n2")
    # Each listing takes two calls, and strace counts them for each thread. The start needs fewer than 20.
    process = deployment.start_node("n2", launcher=[
        "strace", "--daemonize", "--follow-forks", "--output=/dev/null", "--trace=getdents64",
        f"--trace-path={deployment.get_data_directory('n2')}", "--inject=getdents64:error=EIO:when=20"])
    wait_until(lambda: process.poll() is not None or "cannot scrub the log" in deployment.read_node_logs())
    assert process.poll() is None
    deployment.append_records(["second"])


def test_member_stores_commits_after_its_files_are_replaced_by_copies(deployment):
    deployment.start_cluster("--nodes=2", "--set=failure_timeout=30s")
    deployment.append_records(["before"])
    directory = deployment.get_data_directory("n2")
    for name in ("segment-0000", "segment-0001", "snapshot-0", "snapshot-1"):
        shutil.copy(directory / name, directory / "copy")
        (directory / "copy").rename(directory / name)
    deployment.append_records(["after the replacement"])
    deployment.kill_node("n2")
    assert any(b"after the replacement" in path.read_bytes() for path in directory.glob("segment-*"))
