import json
import os
import re
import subprocess

from binding_programs import GO_VARIABLES
from deployment import BUILD_DIRECTORY
from markdown_links import find_broken_links


def run_go_example(root, project, config_path):
    """Builds the first program of the packaged guide against the packaged module and library."""
    guide = (root / "usr/share/doc/rwal/docs/go.md").read_text()
    [commands] = [block for block in re.findall("```sh\n(.*?)```", guide, re.S) if "share/rwal/go" in block]
    project.mkdir()
    (project / "main.go").write_text(re.findall("```go\n(.*?)```", guide, re.S)[0])
    [description_path] = root.rglob("rwal.pc")
    variables = {"PREFIX": str(root / "usr"), "PKG_CONFIG_PATH": str(description_path.parent),
                 "LD_LIBRARY_PATH": str(description_path.parent.parent)}
    script = f"go mod init project; {commands} go run . {config_path}"
    return subprocess.check_output(["bash", "-ec", script], cwd=project, text=True,
                                   env=os.environ | GO_VARIABLES | variables)


def test_main_job_runs_from_the_extracted_package(deployment, file_url):
    root = deployment.directory / "root"
    subprocess.check_call(
        ["cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", deployment.directory])
    subprocess.check_call(["dpkg-deb", "--extract", *deployment.directory.glob("rwal_*.deb"), root])
    unit = (root / "usr/lib/systemd/system/rwal@.service").read_text()
    assert "\nUser=rwal\n" in unit
    deployment.executable = root / unit.partition("\nExecStart=/")[2].split()[0]
    assert str(BUILD_DIRECTORY) not in subprocess.check_output(["ldd", deployment.executable], text=True)

    deployment.start_cluster("--tls", f"--set=archive_url={file_url}")
    output = deployment.run_command("bench", "--rate=5000", "--duration=1s", "--timeout=60s", "--json")
    report = json.loads(output)
    assert report["verified_count"] == report["confirmed_count"] == report["offered_count"] > 0

    wallet = root / "usr/bin/rwal-wallet"
    options = (f"--config={deployment.config_path}", f"--database={root}/wallet.db", "--timeout=60s")
    subprocess.check_call([wallet, "load", *options, "--rate=1000", "--duration=100ms"])
    subprocess.check_call([wallet, "audit", *options])

    assert run_go_example(root, deployment.directory / "project", deployment.config_path) == "lsn 1 bet 1\n"

    documentation = root / "usr/share/doc/rwal"
    assert (documentation / "README.md").exists()
    assert (documentation / "examples/wallet/CMakeLists.txt").exists()
    assert list(find_broken_links(documentation)) == []
    deployment.wait_for_status(lambda status: status["archived_lsn"] > 0)
    token = deployment.run_command("archive", "digest").strip()
    deployment.run_program(documentation / "scripts/verify-archive", "archive", token)
