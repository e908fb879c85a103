"""Operator actions, right and wrong, that must not lose a commit or fork the log.

Each follows up to three random faults. What it cannot finish during them, it appends to `repairs`.
"""

import itertools
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path

import node_faults
from answer_history import AnswerHistory
from certificates import issue_certificate, remove_certificate, run_openssl
from deployment import JsonObject, parse_json_lines
from fake_clocks import FAKETIME_LIBRARY
from isolated_deployment import ETCD_MEMBERS, RULE_PRIORITIES, build_launcher
from random_faults import OVERLAPPING_FAULTS, Fault, FaultInjector
from recorder import Recorder
from supervised_deployment import SupervisedDeployment, is_redundant

SETTING_CHANGES = ("max_commit_bytes=20kB", "failure_timeout=100ms", "failure_timeout=1s", "archive_url=",
                   "network_threads=3")
# No state of a running log permits these.
REFUSED_COMMANDS = (
    "checkpoint --consumer=late --lsn=999999999999", "node remove --node=n9", "switchover --to=n9",
    "consumer remove --consumer=absent", "writer remove --writer=absent", "node purge --node=n1",
    "consumer assign --consumer=absent --writer=engine", "read --to=999999999999 --from=999999999999", "init")
HARMLESS_COMMANDS = ("upgrade", "reinstate", "etcd rebuild", "archive init", "archive prune --timeout=1s")
# In the syntax of libfaketime. A new certificate is valid from one hour ago.
CLOCK_OFFSETS = ("-30m", "-3", "+3", "+100d")
AES_256_POLICY = """openssl_conf = init
[init]
ssl_conf = ssl
[ssl]
system_default = policy
[policy]
Ciphersuites = TLS_AES_256_GCM_SHA384
Groups = P-256
"""
# From docs/security.md.
CERTIFICATE_RELOAD_SECONDS = 2


def replace_file(path: Path, text: str) -> None:
    path.with_suffix(".new").write_text(text)
    path.with_suffix(".new").replace(path)


class OperatorActions(FaultInjector):
    kinds: tuple[str, ...] = (
        "refused_commands", "harmless_commands", "recovery_beside_running_log", "restore_beside_running_log",
        "certificate_rotation", "setting_change", "address_change", "unannounced_address", "node_removal",
        "copied_directories", "swapped_directories", "etcd_wipe", "etcd_restore", "slow_link",
        "partial_upgrade", "wrong_clock", "tls_policy", "revoked_certificate", "authority_replacement",
        "connection_loss")

    def __init__(self, deployment: SupervisedDeployment, recorder: Recorder | None, seed: int,
                 history: AnswerHistory) -> None:
        super().__init__(deployment, recorder, seed)
        self.history = history
        self.logs = [deployment]  # All that use this etcd.
        self.indexes = itertools.count(1)
        self.previous_release = deployment.node_executables.get(deployment.nodes[0])
        history.add_event("branch", log_id=self.status["log_id"])
        history.add_event("clock", unix_time=time.time())

    def run_operator_round(self, kind: str) -> None:
        self.status = self.deployment.restart_until(is_redundant)
        self.run_faults([*self.random.sample(OVERLAPPING_FAULTS, self.random.randint(0, 3)), kind])

    def run_command(self, command: str, *options: str, must_succeed: bool | None = None,
                    log: SupervisedDeployment | None = None) -> subprocess.CompletedProcess[str]:
        log = log or self.deployment
        result = log.run_executable(*command.split(), *options, f"--config={log.config_path}",
                                    expected_status=None)
        self.history.add_command(command, result, must_succeed)
        self.write_log_line(f"rwal {command} {options}: exit_status={result.returncode} "
                            f"{result.stdout[:600]!r} {result.stderr!r}")
        return result

    def repeat_command(self, command: str, *options: str, log: SupervisedDeployment | None = None) -> None:
        """Runs the command now and, if it fails, after the faults until it succeeds."""
        self.repeat_step(lambda: self.run_command(command, *options, log=log).returncode == 0)

    def repeat_step(self, try_step: Callable[[], bool]) -> None:
        if not try_step():
            self.repairs.append(lambda: self.deployment.retry_until(try_step))

    def query_status(self) -> JsonObject:
        """Returns an empty object if no node answers."""
        return next(iter(parse_json_lines(self.deployment.try_command("status", "--json") or "")), {})

    def restart_node(self, node: str, *options: str, launcher: Sequence[str] = ()) -> None:
        self.deployment.kill_node(node)
        self.deployment.start_node(node, *options, launcher=launcher)

    def restart_as_primary(self, node: str, *options: str, launcher: Sequence[str] = ()) -> Fault:
        """The node keeps `options` and `launcher` until the end of the round."""
        self.restart_node(node, *options, launcher=launcher)
        time.sleep(0.5)
        self.run_command("switchover", f"--to={node}", "--timeout=2s")
        yield True
        self.repairs.append(lambda: self.deployment.kill_node(node, signal.SIGTERM))

    def inject_refused_commands(self, _node: str) -> Fault:
        for command in self.random.sample(REFUSED_COMMANDS, 3):
            self.run_command(command, must_succeed=False)
        yield True

    def inject_harmless_commands(self, _node: str) -> Fault:
        for command in self.random.sample(HARMLESS_COMMANDS, 3):
            self.run_command(command)
        yield True

    def count_running_nodes(self) -> int:
        """Waits for the processes that an earlier fault is ending."""
        time.sleep(0.5)
        return sum(map(self.deployment.is_running, self.deployment.nodes))

    def inject_recovery_beside_running_log(self, node: str) -> Fault:
        self.deployment.kill_node(node)
        if has_pair := self.count_running_nodes() >= 2:
            output = self.run_command("recover", f"--node={node}", must_succeed=False).stderr
            assert "--accept-loss-after" not in output or self.count_running_nodes() < 2, output
        yield has_pair

    def inject_restore_beside_running_log(self, node: str) -> Fault:
        if has_pair := self.count_running_nodes() == len(self.deployment.nodes):
            with self.deployment.create_side_log(f"mistake{next(self.indexes)}") as site:
                self.run_command("restore", f"--node={node}", f"--log-id={self.status['log_id']}",
                                 must_succeed=False, log=site)
        yield has_pair

    def inject_certificate_rotation(self, _node: str) -> Fault:
        if self.deployment.uses_tls:
            self.deployment.issue_log_certificates()
        yield self.deployment.uses_tls

    def inject_setting_change(self, node: str) -> Fault:
        return self.restart_as_primary(node, f"--set={self.random.choice(SETTING_CHANGES)}")

    def inject_wrong_clock(self, node: str) -> Fault:
        offset = self.random.choice(CLOCK_OFFSETS)
        self.write_log_line(f"clock_offset={offset}")
        # libfaketime aborts during the initialization of AddressSanitizer.
        if b"__asan_init" in self.deployment.executable.read_bytes():
            yield False
            return
        for is_effective in self.restart_as_primary(node, launcher=(
                "env", f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME={offset}",
                "FAKETIME_DONT_FAKE_MONOTONIC=1")):
            time.sleep(1)
            yield is_effective

    def inject_tls_policy(self, node: str) -> Fault:
        (path := self.deployment.directory / "openssl.cnf").write_text(AES_256_POLICY)
        return self.restart_as_primary(node, launcher=("env", f"OPENSSL_CONF={path}"))

    def read_serial_lines(self, *names: str) -> str:
        return run_openssl(self.deployment, *(f"x509 -noout -serial -in {name}.crt" for name in names))

    def revoke_certificates(self, serial_lines: str) -> None:
        path = self.deployment.deny_list_path
        replace_file(path, path.read_text() + serial_lines)

    def wait_for_certificate_reload(self) -> None:
        self.deployment.restart_until(is_redundant)
        time.sleep(CERTIFICATE_RELOAD_SECONDS)

    def inject_revoked_certificate(self, _node: str) -> Fault:
        def revoke_and_use_certificate() -> None:
            remove_certificate(self.deployment, "auditor")
            options = issue_certificate(self.deployment, "read", "auditor",
                                        f"--log-name={self.deployment.log_name}")
            self.deployment.retry_until(lambda: self.run_command("consumer list", *options).returncode == 0)
            self.revoke_certificates(self.read_serial_lines("auditor"))
            self.wait_for_certificate_reload()
            self.run_command("status", *options, must_succeed=False)

        if self.deployment.uses_tls:
            self.final_actions.append(revoke_and_use_certificate)
        yield self.deployment.uses_tls

    def inject_authority_replacement(self, _node: str) -> Fault:
        """Follows docs/security.md. The revocation closes every connection of the nodes and the clients."""
        def replace_authority() -> None:
            deployment, directory = self.deployment, self.deployment.config_path.with_name("certs")
            new_directory = deployment.directory / f"authority{next(self.indexes)}"
            deployment.run_executable("certs", "init", f"--directory={new_directory}")
            new_authority = (new_directory / "ca.crt").read_text()
            replace_file(directory / "ca.crt", new_authority + (directory / "ca.crt").read_text())
            self.wait_for_certificate_reload()
            serial_lines = self.read_serial_lines("admin", *deployment.nodes)
            (new_directory / "ca.key").replace(directory / "ca.key")
            deployment.issue_log_certificates()
            self.wait_for_certificate_reload()
            replace_file(directory / "ca.crt", new_authority)
            self.revoke_certificates(serial_lines)

        if self.deployment.uses_tls:
            self.final_actions.append(replace_authority)
        yield self.deployment.uses_tls

    def inject_connection_loss(self, node: str) -> Fault:
        """Permanently drops one direction of about half of the node's connections, during its catch-up."""
        with node_faults.pause_process(self.deployment, node):
            time.sleep(self.random.choice((0, 1)))
        output = self.deployment.run_program(*build_launcher(node), "ss", "-Htn").stdout
        connections = [ends for line in output.splitlines()
                       if len(ends := re.findall(r"(10[.\d]+)]?:(\d+)", line)) == 2]
        priority = next(RULE_PRIORITIES)
        for ends in self.random.sample(connections, len(connections) // 2):
            (source, source_port), (destination, destination_port) = self.random.sample(ends, 2)
            rule = f"from {source} to {destination} ipproto tcp sport {source_port} dport {destination_port}"
            self.write_log_line(f"drop {rule}")
            self.deployment.run_on_host("router", f"ip rule add priority {priority} {rule} blackhole")
        yield len(connections) >= 2

    def inject_release_change(self, node: str) -> Fault:
        """Upgrades the node from `previous_release`, or rolls it back."""
        assert self.previous_release
        if not self.deployment.node_executables.pop(node, None):
            self.deployment.node_executables[node] = self.previous_release
        return self.restart_as_primary(node)

    def inject_format_upgrade(self, _node: str) -> Fault:
        self.repeat_command("upgrade")
        yield True

    def run_rolling_upgrade(self) -> None:
        """Runs random rounds on a mix of both releases, and then follows docs/upgrades.md."""
        deployment = self.deployment
        for _ in range(2 * len(deployment.nodes)):
            self.run_operator_round("release_change")
            self.run_faults(self.random.sample(OVERLAPPING_FAULTS, 3))
        for node in list(deployment.node_executables):
            deployment.restart_until(is_redundant)
            del deployment.node_executables[node]
            deployment.kill_node(node, signal.SIGTERM)
        old_version = deployment.restart_until(is_redundant)["format_version"]
        self.run_operator_round("format_upgrade")
        deployment.restart_until(lambda status: status["format_version"] == old_version + 1)
        deployment.enable_current_settings()
        deployment.write_config()
        for node in deployment.nodes:
            deployment.restart_until(is_redundant)
            deployment.kill_node(node, signal.SIGTERM)
        self.status = deployment.restart_until(is_redundant)

    def inject_partial_upgrade(self, node: str) -> Fault:
        """Installs the test build of the next release on all other nodes, and rolls it back."""
        deployment, executable = self.deployment, self.deployment.executable
        nodes = self.list_other_nodes(node) if executable.with_name("rwal-next").exists() else []
        for other in nodes:
            deployment.executable = executable.with_name("rwal-next")
            self.restart_node(other)
            deployment.executable = executable
            time.sleep(0.5)
        self.run_command("upgrade")
        yield bool(nodes)
        for other in nodes:
            self.restart_node(other)

    def inject_address_change(self, node: str) -> Fault:
        def restart_at_new_address() -> None:
            self.deployment.write_config()
            self.deployment.kill_node(node)

        self.deployment.refusing_nodes.add(node)
        self.deployment.assign_port(node)
        self.repeat_command("node add", f"--node={node}", f"--address={self.deployment.get_address(node)}")
        self.repairs.append(restart_at_new_address)
        yield True

    def inject_unannounced_address(self, node: str) -> Fault:
        """Restarts the node at a new address before `rwal node add`."""
        self.deployment.refusing_nodes.add(node)
        self.deployment.assign_port(node)
        self.deployment.write_config()
        self.restart_node(node)
        yield True
        self.repeat_command("node add", f"--node={node}", f"--address={self.deployment.get_address(node)}")
        self.repairs.append(lambda: self.deployment.kill_node(node))

    def inject_node_removal(self, node: str) -> Fault:
        yield self.run_command("node remove", f"--node={node}").returncode == 0
        self.repairs.append(lambda: self.deployment.retry_until(lambda: "added" in self.run_command(
            "node add", f"--node={node}", f"--address={self.deployment.get_address(node)}").stdout))

    def inject_copied_directories(self, _node: str) -> Fault:
        deployment = self.deployment
        with deployment.create_side_log(f"copy{next(self.indexes)}", deployment.log_name) as copy:
            with ExitStack() as pauses:
                for node in deployment.nodes:
                    pauses.enter_context(node_faults.pause_process(deployment, node))
                time.sleep(0.1)
                for node in deployment.nodes:
                    shutil.copytree(deployment.get_data_directory(node), copy.get_data_directory(node))
            for node in copy.nodes:
                copy.start_node(node)
            time.sleep(1)
            yield True

    def inject_swapped_directories(self, node: str) -> Fault:
        nodes = node, self.random.choice(self.list_other_nodes(node))
        first, second = map(self.deployment.get_data_directory, nodes)

        def swap_directories() -> None:
            # For a member this is an old disk, and the promises assume one lost disk at a time.
            self.deployment.restart_until(is_redundant)
            for name in nodes:
                self.deployment.kill_node(name)
            saved_directory = shutil.move(first, self.deployment.directory / "swapped")
            shutil.move(second, first)
            shutil.move(saved_directory, second)

        self.final_actions.append(swap_directories)
        yield True

    def replace_etcd_data(self, script: str) -> None:
        """Runs `script` in the directory of each stopped member."""
        for member in ETCD_MEMBERS:
            self.deployment.kill_node(member)
        for member in ETCD_MEMBERS:
            self.deployment.run_on_host(member, f"cd /run/{member}; {script}")
            self.deployment.start_etcd_member(member)

    def rebuild_records(self) -> None:
        for log in self.logs:
            # A node that finds no usable record may exit.
            log.refusing_nodes.update(log.nodes)
            self.repeat_command("etcd rebuild", log=log)

    def inject_etcd_wipe(self, _node: str) -> Fault:
        self.replace_etcd_data("rm -rf data backup")
        yield True
        self.rebuild_records()

    def inject_etcd_restore(self, _node: str) -> Fault:
        self.replace_etcd_data("rm -rf backup; cp -a --sparse=always data backup")
        self.run_command("switchover", "--timeout=3s")
        self.replace_etcd_data("rm -rf data; mv backup data")
        yield True
        self.rebuild_records()

    def inject_slow_link(self, node: str) -> Fault:
        self.deployment.run_on_host(node, "tc qdisc add dev eth0 root tbf rate 8mbit burst 64k latency 50ms")
        time.sleep(1.5)
        yield True
        self.deployment.run_on_host(node, "tc qdisc delete dev eth0 root")
