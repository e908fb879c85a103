"""Three nodes, three etcd members and a client, each in its own network namespace.

The calling process must be root in private network, mount and PID namespaces. It is the router.
"""

import json
import shutil
import signal
import socket
import ssl
import subprocess
import time
from pathlib import Path

NODE_NAMES = ("n1", "n2", "n3")
ETCD_NAMES = ("etcd1", "etcd2", "etcd3")
ADDRESSES = {name: f"10.0.{index}.5" for index, name in enumerate((*NODE_NAMES, *ETCD_NAMES, "client"), 1)}
ETCD_ENDPOINTS = [f"https://{ADDRESSES[name]}:2379" for name in ETCD_NAMES]
NODE_PORT = 7400
LOG_BUDGET = "256MiB"
DISK_SIZE_MIB = 300
EXT4_OVERHEAD_MIB = 24
# Without a modelled delay, flushes under load follow each other closely enough to be polled.
FLUSH_DELAYS = {"tmpfs": "500us", "ext4": "0s"}
RECOVERY_TIMEOUT_SECONDS = 60


class CheckFailure(Exception):
    """A process ended without an injected cause, or the cluster did not recover."""


def run_command(*arguments, check=True):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    if check and result.returncode != 0:
        raise CheckFailure(f"command={result.args} has returncode={result.returncode}: {result.stderr}")
    return result


def create_network():
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for name, address in ADDRESSES.items():
        gateway = address.removesuffix("5") + "1"
        for command in (f"netns add {name}", f"link add name {name} up type veth peer name eth0 netns {name}",
                        f"address add {gateway}/24 dev {name}",
                        f"-n {name} address add {address}/24 dev eth0",
                        f"-n {name} link set eth0 up", f"-n {name} link set lo up",
                        f"-n {name} route add default via {gateway}"):
            run_command("ip", *command.split())


class Host:
    """One restartable process in the network namespace `name`."""

    def __init__(self, name, directory, command):
        self.name = name
        self.directory = directory
        self.command = ["nsenter", f"--net=/run/netns/{name}", *map(str, command)]
        self.log_path = directory / f"{name}.log"
        self.disk = Path("/run/disks") / name
        self.data_directory = self.disk / "data"
        self.process = None
        self.output_offset = 0
        self.may_fail = False

    def start_if_stopped(self):
        if self.process is not None and self.process.poll() is None:
            return
        self.check_exit_status()
        self.may_fail = False
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(self.command, cwd=self.directory, stdout=log, stderr=log)

    def read_new_output(self):
        output = self.log_path.read_text()[self.output_offset:]
        self.output_offset += len(output)
        return output

    def mount_disk(self, file_system):
        self.disk.mkdir(parents=True)
        if file_system == "tmpfs":
            run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE_MIB}m", "tmpfs", self.disk)
        else:
            image_path = self.directory / f"{self.name}.image"
            run_command("mkfs.ext4", "-T", "largefile", "-m", 0, image_path,
                        f"{DISK_SIZE_MIB + EXT4_OVERHEAD_MIB}m")
            run_command("mount", "-o", "loop", image_path, self.disk)

    def fill_disk(self, file_name, free_bytes):
        """Returns the path of a new file that leaves `free_bytes` on the disk."""
        path = self.disk / file_name
        path.touch()
        byte_count = shutil.disk_usage(self.disk).free - free_bytes
        run_command("fallocate", "--length", byte_count, path, check=False)
        return path

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def check_exit_status(self):
        returncode = self.process and self.process.poll()
        is_injected_failure = self.may_fail and returncode == 1
        if returncode not in (None, 0, -signal.SIGKILL, -signal.SIGTERM) and not is_injected_failure:
            raise CheckFailure(f"{self.name} ended with returncode={returncode}; see {self.log_path}")


class IsolatedCluster:
    """A log with TLS and a file archive. Everything but tmpfs disks is in `directory`."""

    def __init__(self, binary_directory, directory, admin_timeout, file_system):
        self.file_system = file_system
        self.flush_delay = FLUSH_DELAYS[file_system]
        self.admin_timeout = admin_timeout
        self.rwal = binary_directory / "rwal"
        self.promises_tool = binary_directory / "rwal-promises"
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.history_path = directory / "history"
        self.archive_directory = directory / "archive"
        self.etcd_members = [Host(name, directory, build_etcd_command(name)) for name in ETCD_NAMES]
        serve_command = (self.rwal, "serve", "--config", self.config_path, "--node")
        self.nodes = [Host(name, directory, [*serve_command, name]) for name in NODE_NAMES]

    def create_log(self):
        create_network()
        self.archive_directory.mkdir()
        self.issue_certificates()
        self.write_config()
        for node in self.nodes:
            node.mount_disk(self.file_system)
        for member in self.etcd_members:
            member.mount_disk("tmpfs")
            member.start_if_stopped()
        self.run_etcdctl("endpoint", "health")
        self.run_rwal("init")
        self.wait_until(is_redundant)

    def issue_certificates(self):
        directory = f"--directory={self.directory}/certs"
        run_command(self.rwal, "certs", "init", directory)
        issue = (self.rwal, "certs", "issue", directory)
        for name, role in {"admin": "admin", **dict.fromkeys(NODE_NAMES, "node")}.items():
            run_command(*issue, "--log-name=default", "--role", role, "--name", name)
        for name in (*ETCD_NAMES, "client"):
            run_command(*issue, "--role=etcd", "--name", name, "--host", ADDRESSES[name])

    def write_config(self):
        lines = [f'log_budget = "{LOG_BUDGET}"', f'archive_url = "file://{self.archive_directory}"',
                 "allow_fault_injection = true", f'disk_model.flush_delay = "{self.flush_delay}"',
                 "[etcd]", f"endpoints = {json.dumps(ETCD_ENDPOINTS)}",
                 format_tls_setting("certs/etcd", "client"),
                 "[client]", format_tls_setting("certs", "admin")]
        for node in self.nodes:
            lines += [f"[nodes.{node.name}]", f'rack = "{node.name}"',
                      f'address = "{ADDRESSES[node.name]}:{NODE_PORT}"',
                      f'data_directory = "{node.data_directory}"', format_tls_setting("certs", node.name)]
        self.config_path.write_text("\n".join(lines))

    def run_rwal(self, *arguments, check=True):
        return run_command(self.rwal, *arguments, "--config", self.config_path, check=check)

    def open_connection(self, node):
        certificates = self.directory / "certs"
        context = ssl.create_default_context(cafile=certificates / "ca.crt")
        context.check_hostname = False
        context.load_cert_chain(certificates / "admin.crt", certificates / "admin.key")
        address = ADDRESSES[node.name], NODE_PORT
        return context.wrap_socket(socket.create_connection(address, RECOVERY_TIMEOUT_SECONDS))

    def run_etcdctl(self, *arguments):
        certificates = self.directory / "certs/etcd"
        return run_command("etcdctl", f"--endpoints={','.join(ETCD_ENDPOINTS)}",
                           f"--cacert={certificates}/ca.crt",
                           f"--cert={certificates}/client.crt", f"--key={certificates}/client.key",
                           f"--dial-timeout={RECOVERY_TIMEOUT_SECONDS}s",
                           f"--command-timeout={RECOVERY_TIMEOUT_SECONDS}s", *arguments).stdout

    def wait_until(self, predicate):
        """Restarts stopped processes, like a service manager, until `predicate` accepts the status."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while True:
            for host in self.etcd_members + self.nodes:
                host.start_if_stopped()
            result = self.run_rwal("status", "--json", "--timeout", self.admin_timeout, check=False)
            if result.returncode == 0 and predicate(status := json.loads(result.stdout)):
                return status
            if time.monotonic() > deadline:
                raise CheckFailure(f"{predicate.__name__} is false after {RECOVERY_TIMEOUT_SECONDS} s: "
                                   f"{result.stdout}{result.stderr}")
            time.sleep(0.02)


def has_problem(status, text):
    return text in json.dumps(status["problems"])


def is_writable(status):
    return status["writable"]


def is_redundant(status):
    are_all_synchronized = all(node["synchronized"] for node in status["nodes"])
    return is_writable(status) and status["can_fail_over"] and are_all_synchronized


def format_tls_setting(directory, name):
    return (f'tls = {{ ca_file = "{directory}/ca.crt", certificate_file = "{directory}/{name}.crt", '
            f'key_file = "{directory}/{name}.key" }}')


def build_etcd_command(name):
    """Uses the settings of docs/operations.md."""
    url = f"https://{ADDRESSES[name]}"
    peers = ",".join(f"{peer}=https://{ADDRESSES[peer]}:2380" for peer in ETCD_NAMES)
    tls_options = ("client-cert-auth", "trusted-ca-file=certs/etcd/ca.crt",
                   f"cert-file=certs/etcd/{name}.crt", f"key-file=certs/etcd/{name}.key")
    return ["etcd", f"--name={name}", f"--data-dir=/run/disks/{name}/data", f"--initial-cluster={peers}",
            f"--listen-client-urls={url}:2379", f"--advertise-client-urls={url}:2379",
            f"--listen-peer-urls={url}:2380", f"--initial-advertise-peer-urls={url}:2380",
            "--heartbeat-interval=25", "--election-timeout=250", "--pre-vote",
            *(prefix + option for prefix in ("--", "--peer-") for option in tls_options)]
