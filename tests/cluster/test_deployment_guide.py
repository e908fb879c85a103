"""Runs the commands of docs/deployment.md that prepare the files of the nodes."""

import json
import os
import re
import shutil
import subprocess
import tomllib

from deployment import BUILD_DIRECTORY, NODES, SOURCE_DIRECTORY, wait_until


def test_node_files_have_a_read_certificate_for_commands(tmp_path):
    guide = (SOURCE_DIRECTORY / "docs/deployment.md").read_text()
    commands = re.search("^rwal certs init.*?^done$", guide, re.S | re.M)[0]
    shutil.copy(SOURCE_DIRECTORY / "packaging/cluster.toml", tmp_path)
    subprocess.run(["bash", "-ec", commands], cwd=tmp_path, check=True,
                   env=os.environ | {"PATH": f"{BUILD_DIRECTORY}/bin:{os.environ['PATH']}"})
    config = tomllib.loads((tmp_path / "cluster.toml").read_text())

    def read_client_subject(directory):
        path = directory / config["client"]["tls"]["certificate_file"]
        return subprocess.check_output(["openssl", "x509", "-noout", "-subject", "-in", path], text=True)

    assert re.search("OU ?= ?admin", read_client_subject(tmp_path))
    for node in NODES:
        directory = tmp_path / node
        directory.mkdir()
        subprocess.run(["tar", "-xf", tmp_path / f"{node}.tar", "-C", directory], check=True)
        for table in config["client"], config["etcd"], config["nodes"][node]:
            assert all((directory / path).exists() for path in table["tls"].values()), table
        assert re.search("OU ?= ?read", read_client_subject(directory))


def test_twelve_machines_serve_created_logs(deployment):
    """Each machine is a directory and a loopback address."""
    def localize(text):
        text = text.replace("/var/lib/rwal/", "").replace("/etc/etcd/", "certs/etcd/")
        return text.replace("10.0.", "127.36.")

    def run_script(script):
        deployment.run_program("bash", "-ec", f"PATH={BUILD_DIRECTORY}/bin:$PATH\n{script}")

    directory = deployment.directory
    guide = localize((SOURCE_DIRECTORY / "docs/deployment.md").read_text())
    config = localize((SOURCE_DIRECTORY / "packaging/cluster.toml").read_text())
    deployment.config_path = directory / "cluster.toml"
    deployment.config_path.write_text(config.replace('"4GB"', '"256MiB"').replace('"6GB"', '"512MiB"'))
    for pattern in "^rwal certs init.*?^done$", "^racks=.*?^done$.*?^done$":
        run_script(re.search(pattern, guide, re.S | re.M)[0])
    for number in 1, 2, 3:
        variables = [line.replace("$i", str(number)) for line in re.findall("^ETCD_.*", guide, re.M)]
        # On loopback, each connection comes from 127.0.0.1.
        variables.append("ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION=true")
        deployment.start_service(f"etcd{number}", "env", *variables, "etcd")
    wait_until(lambda: "created" in deployment.run_command("init", expected_status=None))
    for node in (f"n{number}" for number in range(1, 13)):
        run_script(f"mkdir machine-{node} && tar -xf {node}.tar -C machine-{node}")
        deployment.start_service(node, deployment.executable, "serve", f"--node={node}",
                                 f"--config=machine-{node}/cluster.toml")
    deployment.wait_for_status(lambda status: status["can_fail_over"])
    run_script(re.search("^rwal log create[^#]*", guide, re.M)[0] + " --timeout 60s")

    def is_healthy():
        status = json.loads(deployment.run_command("cluster", "status", "--json"))
        return (len(status["nodes"]), status["log_count"], status["cannot_fail_over_count"]) == (12, 3, 0)
    wait_until(is_healthy)
