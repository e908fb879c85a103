"""Runs the commands of docs/operations.md that prepare the files of the nodes."""

import os
import re
import shutil
import subprocess
import tomllib

from deployment import BUILD_DIRECTORY, NODES, SOURCE_DIRECTORY


def test_node_files_have_a_read_certificate_for_commands(tmp_path):
    guide = (SOURCE_DIRECTORY / "docs/operations.md").read_text()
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
