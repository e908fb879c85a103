"""Operator actions that fork, copy, audit or expire the history, or that test the answers of the status."""

import dataclasses
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from datetime import UTC, datetime

from answer_history import STATUS_FIELDS, AnswerHistory
from client_group import ClientGroup
from deployment import JsonObject, format_commit_line, list_members, parse_json_lines
from operator_actions import OperatorActions
from random_faults import Fault
from supervised_deployment import SupervisedDeployment, is_redundant, is_writable

# Exceeds the interval and the timeout of each probe behind can_fail_over.
DETECTION_SECONDS = 6
PROGRESS_TIMEOUT_SECONDS = 20
RETENTION_SECONDS = 30
READ_COMMIT_COUNT = 200
NEW_LOG_ID_PATTERN = r"(?:now has|with) log_id=(\w+)"


def parse_field(pattern: str, text: str) -> str:
    """Returns the first group of `pattern`, or an empty string."""
    return match[1] if (match := re.search(pattern, text)) else ""


class HistoryActions(OperatorActions):
    kinds = (*OperatorActions.kinds, "client_pause", "recovery", "recovery_beside_paused_pair", "restore",
             "reinstatement", "drill", "audit", "expiry", "status_trial", "foreign_directory", "foreign_node")

    def __init__(self, deployment: SupervisedDeployment, other_log: SupervisedDeployment, seed: int,
                 history: AnswerHistory) -> None:
        super().__init__(deployment, None, seed, history)
        self.other_log = other_log
        self.logs.append(other_log)
        other_history = dataclasses.replace(history, log=other_log.log_name)
        other_history.add_event("branch", log_id=other_log.restart_until(is_redundant)["log_id"])
        self.clients = ClientGroup(deployment, history,
                                   ("python", "asyncio", "c", "engine", "command", "reference"))
        self.other_clients = ClientGroup(other_log, other_history, ("c", "reference"))
        self.expired_lsn = 0  # Or the end of the last archive override.
        self.has_failed_expiry = False  # Since `token` was taken.
        self.token = ""
        self.proof_tokens: list[str] = []

    def stop_recording(self) -> None:
        self.other_log.restart_until(is_redundant)
        self.clients.wait_for_confirmations()
        self.clients.stop_recording(self.expired_lsn + 1)
        self.other_clients.stop_recording(1)

    def run_operator_round(self, kind: str) -> None:
        self.clients.wait_for_confirmations()
        super().run_operator_round(kind)

    def run_faults(self, kinds: Sequence[str]) -> None:
        super().run_faults(kinds)
        self.other_log.restart_until(is_writable)
        self.clients.assert_running()
        self.other_clients.assert_running()

    def try_commit(self, log: SupervisedDeployment, history: AnswerHistory) -> bool:
        value, start = self.random.getrandbits(62), time.monotonic()
        output = log.run_command("append", input_text=format_commit_line(str(value)), expected_status=None)
        for outcome in parse_json_lines(output):
            history.add_event("commit", value=value, start=start, **outcome)
        return '"outcome":"confirmed"' in output

    def can_commit(self) -> bool:
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if self.try_commit(self.deployment, self.history):
                return True
        return False

    def record_status(self, status: JsonObject, **results: bool) -> None:
        self.history.add_event("status", **{name: status[name] for name in STATUS_FIELDS}, **results)

    def record_branch(self, output: str, keeps: str | int | None, history: AnswerHistory) -> None:
        """`output` is that of a successful recovery or restore."""
        history.add_event("branch", log_id=parse_field(NEW_LOG_ID_PATTERN, output),
                          fork_lsn=int(parse_field(r"continues at lsn=(\d+)", output)) - 1,
                          parent=self.status["log_id"], keeps=keeps)

    def stop_nodes(self) -> list[str]:
        """Keeps the nodes stopped until the end of the round. Returns the options that say so."""
        self.deployment.stopped_nodes.update(self.deployment.nodes)
        for node in self.random.sample(self.deployment.nodes, len(self.deployment.nodes)):
            self.deployment.kill_node(node)
            time.sleep(self.random.uniform(0, 0.2))
        self.token = ""
        return [f"--assume-stopped={node}" for node in self.deployment.nodes]

    def delete_directories(self, nodes: Sequence[str]) -> None:
        for node in nodes:
            shutil.rmtree(self.deployment.get_data_directory(node), ignore_errors=True)

    def interrupt_command(self, *arguments: str) -> None:
        process = self.deployment.start_process(
            self.deployment.executable, *arguments, f"--config={self.deployment.config_path}",
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(10**self.random.uniform(-1.5, 0.3))
        process.kill()
        self.write_log_line(f"interrupted rwal {arguments}: exit_status={process.wait()}")

    def create_recovery_step(self, node: str, options: Sequence[str],
                             handle_success: Callable[[], None] = lambda: None) -> Callable[[], bool]:
        reports: list[str] = []

        def try_recovery() -> bool:
            nonlocal options
            plan = self.run_command("recover", f"--node={node}", *options, must_succeed=False)
            if node_epoch := parse_field(r"no epoch after epoch=(\d+)", plan.stderr):
                # No recovery step follows a restore of etcd, so a record names the last epoch.
                last_epoch = parse_field(r"according to etcd: .* in epoch=(\d+)", plan.stdout)
                is_last = last_epoch and int(last_epoch) <= int(node_epoch)
                options = [*options, "--keep-unverified" if is_last else "--discard-unverified"]
                return try_recovery()
            if not (acceptance := parse_field(r"(--accept-loss-after=\d+)", plan.stderr)):
                return False
            reports.append(plan.stdout)
            if self.random.random() < 0.3:
                self.interrupt_command("recover", f"--node={node}", acceptance, *options)
                return False
            result = self.run_command("recover", f"--node={node}", acceptance, *options)
            if result.returncode == 0:
                handle_success()
                is_member = node in parse_field("last members according to etcd: (.*) in", reports[0])
                self.record_branch(result.stdout, "confirmed" if is_member else None, self.history)
                self.delete_directories(self.list_other_nodes(node))
            return result.returncode == 0

        return try_recovery

    def inject_recovery(self, node: str) -> Fault:
        self.repeat_step(self.create_recovery_step(node, self.stop_nodes()))
        yield True

    def inject_recovery_beside_paused_pair(self, _node: str) -> Fault:
        """--assume-stopped names nodes that are only paused."""
        def recover_on_spare() -> None:
            def has_pair_stopped() -> bool:
                roles = [entry["role"] for entry in self.query_status().get("nodes", [])]
                return roles.count("stopped") == len(others)

            def resume_pair() -> None:
                self.deployment.signal_nodes(signal.SIGCONT, *others)
                self.deployment.retry_until(has_pair_stopped)
                self.stop_nodes()

            self.status = self.deployment.restart_until(is_redundant)
            spare = next(node for node in self.deployment.nodes if node not in list_members(self.status))
            others = self.list_other_nodes(spare)
            self.deployment.stopped_nodes.update(self.deployment.nodes)
            self.deployment.kill_node(spare)
            self.deployment.signal_nodes(signal.SIGSTOP, *others)
            options = [f"--assume-stopped={node}" for node in others]
            self.deployment.retry_until(self.create_recovery_step(spare, options, resume_pair))
            self.deployment.stopped_nodes.clear()

        self.final_actions.append(recover_on_spare)
        yield True

    def draw_restore_target(self) -> tuple[list[str], str | int]:
        """Returns the options, and what the restored log must keep."""
        options = [f"--log-id={self.status['log_id']}"]
        lsn = self.status["archived_lsn"] - self.random.randrange(1000)
        if lsn > self.expired_lsn and self.random.random() < 0.5:
            return [*options, f"--to-lsn={lsn}"], lsn
        return options, "archived"

    def try_restore(self, node: str, options: Sequence[str]) -> bool:
        self.delete_directories(self.deployment.nodes)
        self.deployment.rename_log(f"restored{next(self.indexes)}")
        target_options, keeps = self.draw_restore_target()
        if self.random.random() < 0.3:
            self.interrupt_command("restore", f"--node={node}", *target_options, *options)
            return False
        result = self.run_command("restore", f"--node={node}", *target_options, *options)
        if result.returncode == 0:
            self.record_branch(result.stdout, keeps, self.history)
        return result.returncode == 0

    def inject_restore(self, node: str) -> Fault:
        options = self.stop_nodes()
        self.repeat_step(lambda: self.try_restore(node, options))
        yield True

    def inject_reinstatement(self, node: str) -> Fault:
        """Restores by mistake, lets the clients use the restored log, and returns to the old one."""
        deployment = self.deployment

        def restore_and_reinstate() -> None:
            self.status = deployment.restart_until(is_redundant)
            log_name, options = deployment.log_name, self.stop_nodes()
            for name in deployment.nodes:
                shutil.move(deployment.get_data_directory(name), deployment.directory / f"{name}.saved")
            deployment.retry_until(lambda: self.try_restore(node, options))
            deployment.stopped_nodes.clear()
            for _ in range(2):
                self.clients.wait_for_confirmations()
            self.stop_nodes()
            self.delete_directories(deployment.nodes)
            for name in deployment.nodes:
                shutil.move(deployment.directory / f"{name}.saved", deployment.get_data_directory(name))
            deployment.rename_log(log_name)
            deployment.retry_until(lambda: self.run_command("reinstate").returncode == 0)
            self.history.add_event("branch", log_id=self.status["log_id"])
            deployment.stopped_nodes.clear()

        self.final_actions.append(restore_and_reinstate)
        yield True

    def inject_drill(self, node: str) -> Fault:
        name = f"drill{next(self.indexes)}"
        history = dataclasses.replace(self.history, log=name)
        options, keeps = self.draw_restore_target()
        with self.deployment.create_side_log(name, has_own_archive=True) as drill:
            result = self.run_command("restore", f"--node={node}", f"--source={self.deployment.archive_url}",
                                      *options, log=drill)
            if result.returncode == 0:
                # Production continues to archive during the restore.
                self.record_branch(result.stdout, None if keeps == "archived" else keeps, history)
                for drill_node in drill.nodes:
                    drill.start_node(drill_node)
                self.try_commit(drill, history)
                next_lsn = int(parse_field(r"continues at lsn=(\d+)", result.stdout))
                lsn = max(self.expired_lsn + 1, next_lsn - READ_COMMIT_COUNT)
                options = [f"--from={lsn}", f"--log-id={parse_field(NEW_LOG_ID_PATTERN, result.stdout)}"]
                output = self.run_command("read", *options, log=drill).stdout
                history.add_printed_commits(output, from_lsn=lsn)
            yield result.returncode == 0

    def inject_audit(self, _node: str) -> Fault:
        def audit_archive() -> None:
            url, log_id = self.deployment.archive_url, self.status["log_id"]
            self.deployment.restart_until(is_writable)
            old_token, self.token = self.token, self.run_command("archive digest").stdout.strip()
            # A failed expiry command may have taken effect, and only the new token covers that expiry.
            tokens = [old_token, self.token] if self.has_failed_expiry else [old_token or self.token]
            self.has_failed_expiry = False
            if options := [f"--digest={token}" for token in tokens if token]:
                result = self.deployment.run_executable("verify", url, *options,
                                                        "--allow-insecure-network", expected_status=None)
                self.history.add_command("verify", result, must_succeed=True)
            if self.status["archived_lsn"] > self.expired_lsn:
                from_lsn = self.random.randint(self.expired_lsn + 1, self.status["archived_lsn"])
                to_lsn = min(from_lsn + READ_COMMIT_COUNT, self.status["archived_lsn"])
                result = self.run_command("read --allow-insecure-network", f"--archive={url}",
                                          f"--from={from_lsn}", f"--to={to_lsn}", f"--log-id={log_id}",
                                          must_succeed=True)
                self.history.add_printed_commits(result.stdout, from_lsn=from_lsn, to_lsn=to_lsn)

        self.final_actions.append(audit_archive)
        yield True

    def inject_expiry(self, _node: str) -> Fault:
        start, before_time = time.monotonic(), int(time.time()) - RETENTION_SECONDS

        def try_expiry() -> bool:
            result = self.run_command("archive expire --timeout=8s",
                                      f"--before-time={datetime.fromtimestamp(before_time, UTC).isoformat()}")
            if lsn := int(parse_field(r"through lsn=(\d+)", result.stdout) or 0):
                consumer_lsns = [consumer["lsn"] for consumer in self.query_status().get("consumers", [])]
                self.history.add_event("expiry", lsn=lsn, start=start, before_time_ns=before_time * 10**9,
                                       consumer_lsns=consumer_lsns)
                self.expired_lsn, self.token = max(lsn, self.expired_lsn), ""
            self.has_failed_expiry |= result.returncode != 0
            return result.returncode == 0

        self.repeat_step(try_expiry)
        yield True

    def inject_status_trial(self, _node: str) -> Fault:
        """Tries what the status says is possible, while the earlier faults last."""
        time.sleep(DETECTION_SECONDS)
        status = self.query_status()
        self.write_log_line(f"status={status}")
        if status.get("primary"):
            self.record_status(status, has_committed=status["writable"] and self.can_commit())
            if status["can_fail_over"]:
                member = self.random.choice(list_members(status))
                self.write_log_line(f"kill node={member}")
                self.deployment.kill_node(member)
            self.record_status(status, has_failed_over=status["can_fail_over"] and self.can_commit())
        yield bool(status.get("primary"))

    def inject_foreign_directory(self, node: str) -> Fault:
        """Starts the node on the other log's data directory."""
        self.other_log.kill_node(node)
        self.deployment.refusing_nodes.add(node)
        directory = self.other_log.data_directory_format.format(node=node)
        self.restart_node(node, f"--set=nodes.{node}.data_directory={directory}")
        time.sleep(1)
        yield True
        self.deployment.kill_node(node)

    def inject_foreign_node(self, node: str) -> Fault:
        """A node of the other log listens at the address of this log's node."""
        self.deployment.stopped_nodes.add(node)
        for log in self.logs:
            log.kill_node(node)
        address = self.deployment.get_address(node)
        self.other_log.start_node(node, f"--set=nodes.{node}.listen_address={address}")
        time.sleep(1.5)
        yield True
        self.other_log.kill_node(node)

    def inject_client_pause(self, _node: str) -> Fault:
        with self.clients.pause_clients(self.random.sample([*self.clients.processes], 3)):
            time.sleep(self.random.uniform(0.3, 4))
            yield True
