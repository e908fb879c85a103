"""Running nodes follow the `ca_file` of an `s3://` URL."""

from deployment import NODES, has_problem
from s3_store import S3Store
from seaweedfs import CLIENT_ENVIRONMENT


def test_archiving_resumes_once_ca_file_has_the_authority_of_the_store(deployment, monkeypatch):
    for name, value in CLIENT_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    store = S3Store(deployment, uses_tls=True)
    deployment.start_cluster(f"--set=archive_url={store.url}", "--set=allow_start_without_archive=true")
    deployment.kill_nodes()
    ca_path = deployment.directory / "s3.pem"
    authority = ca_path.read_text()
    deployment.run_executable("certs", "init", "--directory=other")
    ca_path.write_text((deployment.directory / "other/ca.crt").read_text())
    for node in NODES:
        deployment.start_node(node)
    deployment.append_records(["first"])
    deployment.wait_for_status(lambda status: has_problem(status, "SSL"))
    ca_path.write_text(authority)
    deployment.append_and_archive("second")
