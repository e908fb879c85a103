"""Input that is invalid or beyond a limit gives the error that docs/reference.md names."""

import asyncio
import subprocess

import pytest

import rwal
from deployment import BASE_PORT, NODES, SERVICE_PORT

TIMEOUT = 30.0
MAX_NAME_COUNT = 1024


def connect_client(deployment, timeout=TIMEOUT):
    return rwal.Client.connect(rwal.ClientOptions(config_path=deployment.config_path), timeout)


def test_names_are_utf_8_of_at_most_256_bytes_without_control_characters(deployment):
    deployment.start_cluster()
    client = connect_client(deployment)
    writer = client.open_writer("é" * 128, timeout=TIMEOUT)
    for name in "caf\udce9", "\udced\udca0\udc80", "a\nb", "a\x9bb", "a" * 257, "a" * 5_000_000:
        for call in (lambda: client.open_writer(name, timeout=TIMEOUT),
                     lambda: client.advance_checkpoint(name, 0, TIMEOUT),
                     lambda: writer.advance_checkpoint(name, 0, TIMEOUT),
                     lambda: client.remove_consumer(name, TIMEOUT)):
            with pytest.raises(rwal.Error, match="^invalid_argument"):
                call()
    assert "not UTF-8" in deployment.run_command("archive", "override", "--reason=\udcff", expected_status=2)
    client.advance_checkpoint('監査 "\\', 0, TIMEOUT)
    assert client.list_consumers(TIMEOUT) == {'監査 "\\': 0}


def test_name_beyond_the_count_limit_is_too_large(deployment):
    async def create_names():
        client = rwal.AsyncClient(connect_client(deployment))
        for create_name in (lambda name: client.advance_checkpoint(name, 0, TIMEOUT),
                            lambda name: client.open_writer(name, timeout=TIMEOUT)):
            await asyncio.gather(*(create_name(f"name{index}") for index in range(MAX_NAME_COUNT)))
            with pytest.raises(rwal.Error, match="^too_large"):
                await create_name("excess")
            await create_name("name0")

    deployment.start_cluster()
    asyncio.run(create_names())


def test_client_and_reader_beyond_max_connections_are_overloaded(deployment):
    deployment.start_cluster("--set=max_connections=4")
    clients = [connect_client(deployment)]
    with pytest.raises(rwal.Error, match="^overloaded.*max_connections=4"):
        while len(clients) < 20:
            clients.append(connect_client(deployment, timeout=2))
    with pytest.raises(rwal.Error, match="^overloaded.*max_connections=4"):
        clients[0].open_reader().read_commits(timeout=2)


def test_inspect_and_verify_work_where_no_sync_succeeds(deployment):
    """A file system that became read-only after an error fails each fsync with EROFS."""
    deployment.start_cluster()
    deployment.append_records(["a", "b"])
    directory = deployment.get_data_directory(deployment.get_status()["primary"])
    for node in NODES:
        deployment.kill_node(node)
    for command, expected_text in ("inspect", "last_lsn=2"), ("verify", "intact: lsn=1 to lsn=2"):
        assert expected_text in subprocess.check_output(
            ["strace", "--follow-forks", "--output=/dev/null", "--trace=fsync,fdatasync",
             "--inject=fsync,fdatasync:error=EROFS", deployment.executable, command, directory], text=True)


@pytest.mark.parametrize("variable", ["AWS_REGION", "AWS_ENDPOINT_URL"])
def test_long_s3_variable_is_rejected(deployment, monkeypatch, variable):
    endpoint = f"http://127.0.0.1:{SERVICE_PORT}"
    monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
    monkeypatch.setenv(variable, {"AWS_ENDPOINT_URL": endpoint}.get(variable, "") + "0" * 120_000)
    assert "the limit is" in deployment.run_executable("inspect", "s3://bucket", expected_status=2).stderr


def test_long_archive_url_is_rejected_before_anything_is_created(deployment):
    result = deployment.run_executable("dev", "--directory=cluster", f"--base-port={BASE_PORT}",
                                       "--set=archive_url=file:///" + "a" * 2041, expected_status=2)
    assert "the limit is 2048" in result.stderr
    assert list(deployment.directory.iterdir()) == []


@pytest.mark.parametrize("host", ["", "a.example,DNS:b.example", "a example", "a" * 254,
                                  "10.0.1.5:2379", "a.example:2379"])
def test_certificate_host_is_one_name_or_address(deployment, host):
    deployment.run_executable("certs", "init", "--directory=certs")
    result = deployment.run_executable("certs", "issue", "--directory=certs", "--role=node", "--name=n1",
                                       "--host=::1", "--host=*.example", "--host", host, expected_status=2)
    assert f'host="{host}" is not a DNS name' in result.stderr
