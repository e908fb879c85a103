"""A deployment whose hosts have their own network namespaces and file systems.

A router connects the hosts. Commands run on the host "client". Only ext4 disks need privileges.
"""

import itertools
import json
import os
import socket
import subprocess
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from deployment import BASE_PORT, NODES, TIMEOUT_SECONDS, Deployment
from etcd_control import run_etcdctl

ETCD_MEMBERS = ("etcd1", "etcd2", "etcd3")
# A process on "engine" can be partitioned from a node while commands still reach that node.
HOSTS = (*NODES, *ETCD_MEMBERS, "client", "engine", "n4", "n5")
ADDRESSES = {host: f"10.0.{index}.5" for index, host in enumerate(HOSTS, 1)}
NODE_PORT = 7400
EXT4_OVERHEAD_MIB = 24
RULE_PRIORITIES = itertools.cycle(range(1, 30_000))
SEND_SOCKET_PROGRAM = """import socket
new_socket = socket.socket()
socket.send_fds(socket.socket(fileno=0), [b"1"], [new_socket.fileno()])"""


def build_launcher(host: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{host}"]


def format_tls_setting(directory: str, name: str) -> str:
    return (f'tls = {{ ca_file = "{directory}/ca.crt", certificate_file = "{directory}/{name}.crt", '
            f'key_file = "{directory}/{name}.key" }}')


class IsolatedDeployment(Deployment):
    # Of each node. Set them before `start_cluster`. ext4 needs a size.
    file_system = "tmpfs"
    disk_size_mib: int | None = None
    nodes: Sequence[str] = NODES
    addresses = ADDRESSES  # By host.
    client_hosts: Sequence[str] = ("client", "engine")
    log_name = "default"
    waits_for_prewriting = True
    extra_settings: Sequence[str] = ()  # Top-level lines of cluster.toml.
    data_directory_format = "/run/{node}/data"

    def __init__(self, directory: Path, exit_stack: ExitStack, base_port: int = BASE_PORT) -> None:
        super().__init__(directory, exit_stack, base_port)
        self.processes: dict[str, subprocess.Popen[str]] = {}  # The latest of each node and etcd member.
        self.ports: dict[str, int] = {}  # Of the nodes that do not use NODE_PORT.
        self.archive_url = ""
        self.source_url = ""  # Of `rwal restore --source`.

    def start_cluster(self, *options: str) -> subprocess.Popen[str]:
        """Accepts --set, --tls and --etcd-members=3. Returns the process that holds the namespaces."""
        self.uses_tls = "--tls" in options
        self._etcd_members = ETCD_MEMBERS[:3 if "--etcd-members=3" in options else 1]
        self._node_options = [option for option in options if option not in ("--tls", "--etcd-members=3")]
        self.config_path.parent.mkdir()
        holder = self._create_namespaces()
        self._create_hosts()
        if self.uses_tls:
            self._issue_certificates()
        self.write_config()
        self.start_other_services()
        for member in self._etcd_members:
            self.start_etcd_member(member)
        run_etcdctl(self, "endpoint", "health")
        self.run_command("init", *self._node_options)
        for node in self.nodes:
            self.start_node(node)
        self.wait_until_synchronized()
        if self.waits_for_prewriting:
            self.wait_for_status(
                lambda status: not any(node.get("unprepared_bytes") for node in status["nodes"]))
        return holder

    def start_other_services(self) -> None:
        """Runs when the hosts exist, and before the log does."""

    def get_address(self, node: str) -> str:
        return f"{self.addresses[node]}:{self.ports.get(node, NODE_PORT)}"

    def get_rack(self, node: str) -> str:
        return node

    def start_node(self, node: str, *options: str, launcher: Sequence[str] = ()) -> subprocess.Popen[str]:
        launcher = [*build_launcher(node), *launcher]
        self.processes[node] = super().start_node(node, *self._node_options, *options, launcher=launcher)
        return self.processes[node]

    def start_etcd_member(self, member: str) -> None:
        """Uses the settings of docs/deployment.md."""
        client_url, peer_url = (self._format_etcd_url(member, port) for port in (2379, 2380))
        peers = ",".join(f"{peer}={self._format_etcd_url(peer, 2380)}" for peer in self._etcd_members)
        directory = self.config_path.parent / "certs/etcd"
        tls_options = ("client-cert-auth", f"trusted-ca-file={directory}/ca.crt",
                       f"cert-file={directory}/{member}.crt", f"key-file={directory}/{member}.key")
        self.processes[member] = self.start_service(
            member, *build_launcher(member), "etcd", f"--name={member}", f"--data-dir=/run/{member}/data",
            f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}",
            f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster={peers}", "--heartbeat-interval=25", "--election-timeout=250", "--pre-vote",
            *(prefix + option for prefix in ("--", "--peer-") for option in tls_options if self.uses_tls))

    def list_etcd_endpoints(self) -> list[str]:
        return [self._format_etcd_url(member, 2379) for member in self._etcd_members]

    def connect_socket(self, node: str) -> socket.socket:
        # A socket keeps the network namespace of the process that created it.
        receiver, sender = socket.socketpair()
        with receiver, sender:
            assert self.start_process(sys.executable, "-c", SEND_SOCKET_PROGRAM, stdin=sender).wait() == 0
            connection = socket.socket(fileno=socket.recv_fds(receiver, 1, 1)[1][0])
        connection.settimeout(TIMEOUT_SECONDS)
        connection.connect((self.addresses[node], self.ports.get(node, NODE_PORT)))
        return connection

    def get_data_directory(self, node: str) -> Path:
        return self._root_directory / self.data_directory_format.format(node=node).lstrip("/")

    def resize_file_system(self, node: str, byte_count: int) -> None:
        self.run_on_host(node, f"mount --options-mode=ignore -o remount,size={byte_count} /run/{node}")

    @contextmanager
    def drop_packets(self, links: Iterable[tuple[str, str]]) -> Iterator[None]:
        """Each of `links` is a pair of the source host and the destination host. Neither gets an error."""
        rules = [f"priority {next(RULE_PRIORITIES)} from {self.addresses[source]} "
                 f"to {self.addresses[destination]}" for source, destination in links]
        self._run_ip_commands("router", (f"rule add {rule} blackhole" for rule in rules))
        yield
        self._run_ip_commands("router", (f"rule delete {rule} blackhole" for rule in rules))

    def run_on_host(self, host: str, script: str) -> None:
        """`host` may be "router", whose interface to each host has that host's name."""
        exit_status = self.start_process(*build_launcher(host), "sh", "-ec", script).wait(TIMEOUT_SECONDS)
        assert exit_status == 0, f"host={host} exit_status={exit_status} script={script}"

    def _run_ip_commands(self, host: str, commands: Iterable[str]) -> None:
        self.run_on_host(host, "\n".join(["ip -batch - <<END", *commands, "END"]))

    def _format_etcd_url(self, member: str, port: int) -> str:
        return f"{'https' if self.uses_tls else 'http'}://{self.addresses[member]}:{port}"

    def _create_namespaces(self) -> subprocess.Popen[str]:
        # A user namespace cannot mount ext4.
        has_user_namespace = self.file_system == "tmpfs"
        environment = ["env", f"PATH={os.environ['PATH']}:/usr/sbin"]
        holder = self.start_process(
            *environment, "unshare", *["--map-root-user"] * has_user_namespace, "--net", "--mount", "sh",
            "-ec", 'mount -t tmpfs tmpfs /run; for host; do ip netns add "$host"; done; echo; exec cat', "sh",
            "router", *self.addresses, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline(), "cannot create user, network and mount namespaces"
        self._command_prefix = [
            "nsenter", f"--target={holder.pid}", *["--user", "--preserve-credentials"] * has_user_namespace,
            "--mount", "--wd", *environment, "setpriv", "--pdeathsig=KILL", *build_launcher("client")]
        self._root_directory = Path(f"/proc/{holder.pid}/root")
        return holder

    def _create_hosts(self) -> None:
        self.run_on_host("router", "echo 1 >/proc/sys/net/ipv4/ip_forward")
        for host in (*self.nodes, *self._etcd_members, *self.client_hosts):
            gateway = self.addresses[host].removesuffix("5") + "1"
            self._run_ip_commands("router", [f"link add name {host} up type veth peer name eth0 netns {host}",
                                             f"address add {gateway}/24 dev {host}"])
            self._run_ip_commands(host, [f"address add {self.addresses[host]}/24 dev eth0", "link set lo up",
                                         "link set eth0 up", f"route add default via {gateway}"])
        for node in self.nodes:
            self._mount_disk(node)

    def _mount_disk(self, node: str) -> None:
        source = f"-t tmpfs -o size={f'{self.disk_size_mib}m' if self.disk_size_mib else '50%'} tmpfs"
        if self.file_system == "ext4":
            assert self.disk_size_mib, "file_system=ext4 needs disk_size_mib"
            image_mib = self.disk_size_mib + EXT4_OVERHEAD_MIB
            self.run_program("mkfs.ext4", "-T", "largefile", "-m", "0", f"{node}.image", f"{image_mib}m")
            source = f"-o loop {node}.image"
        self.run_on_host(node, f"mount --mkdir {source} /run/{node}")

    def _issue_certificates(self) -> None:
        self.run_executable("certs", "init", "--directory=cluster/certs")
        for name in *self._etcd_members, "client":
            self._issue_certificate(name, "--role=etcd", *self._list_host_options(name))
        self.issue_log_certificates()

    def _issue_certificate(self, name: str, *options: str) -> None:
        self.run_executable("certs", "issue", f"--directory={self.config_path.with_name('certs')}", *options,
                            f"--name={name}")

    def _list_host_options(self, name: str) -> list[str]:
        return [f"--host={self.addresses[name]}"]

    def issue_log_certificates(self) -> None:
        for name, role in {"admin": "admin", **dict.fromkeys(self.nodes, "node")}.items():
            self._issue_certificate(name, f"--role={role}", f"--log-name={self.log_name}")

    def write_config(self) -> None:
        lines = ['log_budget = "256MiB"', "allow_fault_injection = true", "allow_benchmark = true",
                 f"etcd.endpoints = {json.dumps(self.list_etcd_endpoints())}", *self.extra_settings]
        if self.log_name != "default":
            lines.append(f'log_name = "{self.log_name}"')
        if self.archive_url:
            lines.append(f'archive_url = "{self.archive_url}"')
        if self.uses_tls:
            lines += ["etcd." + format_tls_setting("certs/etcd", "client"),
                      "client." + format_tls_setting("certs", "admin")]
        if not self.uses_tls or "http://" in self.archive_url + self.source_url:
            lines.append("allow_insecure_network = true")
        for node in self.nodes:
            lines += [f"[nodes.{node}]", f'rack = "{self.get_rack(node)}"',
                      f'address = "{self.get_address(node)}"',
                      f'data_directory = "{self.data_directory_format.format(node=node)}"']
            if self.uses_tls:
                lines.append(format_tls_setting("certs", node))
        # Running clients read the file.
        new_path = self.config_path.with_suffix(".new")
        new_path.write_text("\n".join(lines))
        new_path.replace(self.config_path)
