"""A deployment whose hosts have their own network namespaces and file systems. It needs no privileges."""

import os
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from deployment import NODES, TIMEOUT_SECONDS, Deployment, wait_until

SERVERS = (*NODES, "etcd1")
# The client's namespace also routes between the servers.
ADDRESSES = {host: f"10.0.0.{index}" for index, host in enumerate((*SERVERS, "client"), 1)}
ETCD_URL = f"http://{ADDRESSES['etcd1']}:2379"
# Packets are dropped at the receiver, so that the sender gets no error.
RULESET = """table ip faults {
    set sources { type ipv4_addr; }
    chain input { type filter hook input priority 0; ip saddr @sources drop; }
}"""


def build_launcher(host: str) -> list[str]:
    return [] if host == "client" else ["nsenter", f"--net=/run/netns/{host}"]


class IsolatedDeployment(Deployment):
    def start_cluster(self, *options: str) -> subprocess.Popen[str]:
        """`options` are the --set options of all nodes. Returns the process that holds the namespaces."""
        holder = self.start_process(
            "unshare", "--map-root-user", "--net", "--mount", "sh", "-c",
            "mount -t tmpfs tmpfs /run && echo && exec cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline(), "cannot create user, network and mount namespaces"
        self._command_prefix = ["nsenter", f"--target={holder.pid}", "--user", "--preserve-credentials",
                                "--net", "--mount", "--wd", "env", f"PATH={os.environ['PATH']}:/usr/sbin"]
        self._root_directory = Path(f"/proc/{holder.pid}/root")
        self._node_options = options
        self._create_hosts()
        self._write_config()
        self.start_process(*build_launcher("etcd1"), "etcd", "--data-dir=/run/etcd1/data",
                           f"--listen-client-urls={ETCD_URL}", f"--advertise-client-urls={ETCD_URL}",
                           "--heartbeat-interval=25", "--election-timeout=250", stderr=subprocess.DEVNULL)
        wait_until(lambda: self.start_process("curl", "--silent", "--fail", "--noproxy", "*", "--output",
                                              os.devnull, f"{ETCD_URL}/health").wait() == 0)
        self.run_command("init", *options)
        for node in NODES:
            self.start_node(node)
        self.wait_until_synchronized()
        self.wait_for_status(lambda status: not any(node.get("unprepared_bytes") for node in status["nodes"]))
        return holder

    def start_node(self, node: str, *options: str, launcher: Sequence[str] = ()) -> subprocess.Popen[str]:
        launcher = [*build_launcher(node), *launcher]
        return super().start_node(node, *self._node_options, *options, launcher=launcher)

    def get_data_directory(self, node: str) -> Path:
        return self._root_directory / "run" / node / "data"

    def resize_file_system(self, node: str, byte_count: int) -> None:
        self._run_on_host(node, f"mount --options-mode=ignore -o remount,size={byte_count} /run/{node}")

    @contextmanager
    def drop_packets(self, links: Iterable[tuple[str, str]]) -> Iterator[None]:
        """Each of `links` is a pair of the source host and the destination host."""
        elements = [(destination, f"element ip faults sources {{{ADDRESSES[source]}}}")
                    for source, destination in links]
        for host, element in elements:
            self._run_on_host(host, f"nft add {element}")
        yield
        for host, element in elements:
            self._run_on_host(host, f"nft delete {element}")

    def _run_on_host(self, host: str, script: str) -> None:
        exit_status = self.start_process(*build_launcher(host), "sh", "-ec", script).wait(TIMEOUT_SECONDS)
        assert exit_status == 0, f"host={host} exit_status={exit_status} script={script}"

    def _create_hosts(self) -> None:
        gateway = ADDRESSES["client"]
        for host in SERVERS:
            self._run_on_host("client", f"""
                mount --mkdir -t tmpfs tmpfs /run/{host}
                ip netns add {host}
                ip link add name {host} up type veth peer name eth0 netns {host}
                ip address add {gateway} peer {ADDRESSES[host]} dev {host}""")
            self._run_on_host(host, f"""
                echo 0 >/proc/sys/net/ipv4/conf/all/arp_ignore  # A namespace inherits the machine's value.
                ip link set lo up
                ip link set eth0 up
                ip address add {ADDRESSES[host]} peer {gateway} dev eth0
                ip route add default via {gateway}""")
        self._run_on_host("client", "echo 1 >/proc/sys/net/ipv4/ip_forward")
        for host in ADDRESSES:
            self._run_on_host(host, f"nft '{RULESET}'")

    def _write_config(self) -> None:
        lines = ['log_budget = "256MiB"', "allow_insecure_network = true", "allow_fault_injection = true",
                 "allow_benchmark = true", f'etcd.endpoints = ["{ETCD_URL}"]']
        for node in NODES:
            lines += [f"[nodes.{node}]", f'rack = "{node}"', f'address = "{ADDRESSES[node]}:7400"',
                      f'data_directory = "/run/{node}/data"']
        self.config_path.parent.mkdir()
        self.config_path.write_text("\n".join(lines))
