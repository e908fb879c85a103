"""Operator actions that search, prove, copy or give up the history."""

import dataclasses
import json
import os
import shutil
import time
from datetime import datetime

import node_faults
from deployment import JsonObject, parse_json_lines
from history_actions import READ_COMMIT_COUNT, HistoryActions
from random_faults import Fault
from supervised_deployment import is_redundant

READ_ARCHIVE = "read --allow-insecure-network --show-time"


def list_problem_kinds(status: JsonObject) -> list[str]:
    return [problem["kind"] for problem in status["problems"]]


class AuditActions(HistoryActions):
    kinds = (*HistoryActions.kinds, "time_search", "proof", "tampered_archive", "early_expiry", "owned_copy",
             "archive_override", "writer_removal")

    def draw_lsn_range(self, last_lsn: int) -> dict[str, int]:
        from_lsn = self.random.randint(self.expired_lsn + 1, last_lsn)
        return {"from": from_lsn, "to": min(from_lsn + 5 * READ_COMMIT_COUNT, last_lsn)}

    def read_range(self, command: str, last_lsn: int, log_id: str, must_succeed: bool | None) -> None:
        """Reads a random range by lsn, and then a part of it by time. Both ends are times of commits."""
        lsns = self.draw_lsn_range(last_lsn)
        result = self.run_command(command, *(f"--{name}={lsn}" for name, lsn in lsns.items()),
                                  must_succeed=must_succeed)
        bounds = {f"{name}_lsn": lsn for name, lsn in lsns.items() if result.returncode == 0}
        self.history.add_printed_commits(result.stdout, log_id=log_id, **bounds)
        if times := sorted({commit["time"] for commit in parse_json_lines(result.stdout)} - {None})[1:-1]:
            start, (from_time, to_time) = time.monotonic(), sorted(self.random.choices(times, k=2))
            result = self.run_command(command, f"--from-time={from_time}", f"--to-time={to_time}",
                                      must_succeed=must_succeed)
            period = {"from_time": from_time, "to_time": to_time} if result.returncode == 0 else {}
            self.history.add_printed_commits(result.stdout, log_id=log_id, start=start, **period)

    def read_proved_range(self, archive_url: str, token: str, must_succeed: bool | None) -> None:
        log_id, lsn = token.split("-")[:2]
        if int(lsn) > self.expired_lsn:
            self.read_range(f"{READ_ARCHIVE} --archive={archive_url} --digest={token}", int(lsn), log_id,
                            must_succeed)

    def create_token(self) -> str:
        """The token covers every change that precedes this call."""
        commit_lsn = self.deployment.restart_until(is_redundant)["commit_lsn"]
        self.deployment.restart_until(lambda status: status["archived_lsn"] > commit_lsn)
        return self.deployment.run_command("archive", "digest", "--timeout=60s").strip()

    def record_uncertain_periods(self) -> None:
        """A period that is still open ends here, because all clocks are right again."""
        self.clients.wait_for_confirmations()
        last_lsn = self.deployment.restart_until(is_redundant)["commit_lsn"]
        epochs = json.loads(self.deployment.run_command("history", "--json", "--timeout=60s"))
        for change in reversed([change for epoch in epochs for change in epoch["changes"]]):
            if change["change"].startswith("time certain"):
                last_lsn = change["after_lsn"]
            elif change["change"].startswith("time uncertain"):
                first_lsn = max(change["after_lsn"], self.status["commit_lsn"]) + 1
                self.history.add_event("uncertain_period", first_lsn=first_lsn, lsn=last_lsn)

    def inject_wrong_clock(self, node: str) -> Fault:
        self.final_actions.append(self.record_uncertain_periods)
        return super().inject_wrong_clock(node)

    def inject_time_search(self, _node: str) -> Fault:
        log_id = self.status["log_id"]
        for _ in range(3):
            self.read_range(f"read --show-time --log-id={log_id}", self.status["commit_lsn"], log_id, None)
        yield True

    def inject_proof(self, _node: str) -> Fault:
        """An earlier token can be of another branch, and can precede an expiry."""
        def prove_ranges() -> None:
            self.proof_tokens.append(self.create_token())
            for _ in range(3):
                self.read_proved_range(self.deployment.archive_url, self.proof_tokens[-1], must_succeed=True)

        for token in self.proof_tokens[-3:]:
            self.read_proved_range(self.deployment.archive_url, token, must_succeed=None)
        self.final_actions.append(prove_ranges)
        yield True

    def inject_tampered_archive(self, _node: str) -> Fault:
        """A proof from a damaged copy must print no wrong commit, and must fail if it omits one."""
        def prove_from_damaged_copy() -> None:
            token, directory = self.create_token(), self.deployment.directory / "tampered"
            # A node's temporary file can disappear during the copy.
            self.deployment.run_program("cp", "--archive", "--link", "archive", directory,
                                        expected_status=None)
            paths = sorted(path for path in directory.rglob("*") if path.is_file())
            for path in self.random.sample(paths, min(len(paths), 10)):
                content, other_path = path.read_bytes(), self.random.choice(paths)
                replacements = [None, content[:len(content) // 2], content[:-1] + os.urandom(1),
                                other_path.read_bytes() if other_path.exists() else b""]
                path.unlink()
                if (replacement := self.random.choice(replacements)) is not None:
                    path.write_bytes(replacement)
                self.read_proved_range(f"file://{directory}", token, must_succeed=None)
            shutil.rmtree(directory)

        if has_files := self.deployment.archive_url.startswith("file://"):
            self.final_actions.append(prove_from_damaged_copy)
        yield has_files

    def inject_early_expiry(self, _node: str) -> Fault:
        """The command's configuration file permits the cutoff, and the running nodes do not."""
        for node in self.deployment.nodes:
            self.restart_node(node, "--set=min_archive_retention=1h")
        self.run_command("archive expire", f"--before-time={datetime.now().astimezone().isoformat()}",
                         must_succeed=False)
        # A request that is still in transit must not reach a primary without the setting.
        self.repairs.append(lambda: self.deployment.kill_nodes(self.deployment.nodes))
        self.deployment.stopped_nodes.update(self.deployment.nodes)
        yield True

    def inject_owned_copy(self, node: str) -> Fault:
        """Once its status reports no dependence, a copy serves its history without the source."""
        def has_own_history(status: JsonObject) -> bool:
            return is_redundant(status) and not any(kind.startswith("history_")
                                                    for kind in list_problem_kinds(status))

        def restore_and_read_copy() -> None:
            name = f"owner{next(self.indexes)}"
            history = dataclasses.replace(self.history, log=name)
            last_lsn = int(self.create_token().split("-")[1])
            with self.deployment.create_side_log(name, has_own_archive=True) as copy:
                result = self.run_command(
                    "restore", f"--node={node}", f"--source={self.deployment.archive_url}",
                    f"--log-id={self.status['log_id']}", f"--to-lsn={last_lsn}", must_succeed=True, log=copy)
                self.record_branch(result.stdout, last_lsn, history)
                copy.kill_node(copy.restart_until(lambda status: status["primary"])["primary"])
                log_id = copy.restart_until(has_own_history)["log_id"]
                with node_faults.unmount_archive(self.deployment):
                    for from_lsn, to_lsn in (self.draw_lsn_range(last_lsn).values() for _ in range(5)):
                        result = self.run_command(f"read --timeout=20s --log-id={log_id}",
                                                  f"--from={from_lsn}", f"--to={to_lsn}",
                                                  must_succeed=True, log=copy)
                        history.add_printed_commits(result.stdout, from_lsn=from_lsn, to_lsn=to_lsn)

        self.final_actions.append(restore_and_read_copy)
        yield True

    def inject_archive_override(self, _node: str) -> Fault:
        """Keeps the archive unavailable until every node has recycled a commit that it lacks."""
        def list_first_lsns(status: JsonObject) -> list[int]:
            return [node.get("first_lsn") or 0 for node in status["nodes"]]

        def create_gap() -> None:
            deployment, start = self.deployment, time.monotonic()
            status = deployment.restart_until(is_redundant)
            first_lsn = status["archived_lsn"] + 1
            with node_faults.unmount_archive(deployment):
                deployment.run_command("archive", "override", "--reason=promise check", "--timeout=60s")
                unarchived_lsn = deployment.restart_until(is_redundant)["commit_lsn"] + 1
                while min(list_first_lsns(status)) <= unarchived_lsn:
                    self.clients.wait_for_confirmations()
                    status = deployment.restart_until(is_redundant)
                deployment.run_command("archive", "override", "--end", "--timeout=60s")
            status = deployment.restart_until(is_redundant)
            gap_lsn, commit_lsn = max(list_first_lsns(status)) - 1, status["commit_lsn"]
            deployment.restart_until(lambda status: status["archived_lsn"] > commit_lsn)
            self.history.add_event("override", first_lsn=first_lsn, lsn=gap_lsn, start=start)
            self.expired_lsn, self.token = gap_lsn, ""

        self.final_actions.append(create_gap)
        yield True

    def inject_writer_removal(self, _node: str) -> Fault:
        results = [self.run_command("writer remove", f"--writer={name}")
                   for name in ("python", "asyncio", "engine")]
        yield any(result.returncode == 0 for result in results)
