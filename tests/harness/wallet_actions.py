"""Adds faults of the networked wallet to those of the log, and records the answers of discovery."""

import time
from collections.abc import Sequence

from answer_history import AnswerHistory
from deployment import JsonObject, parse_json_lines
from history_actions import PROGRESS_TIMEOUT_SECONDS
from operator_actions import OperatorActions
from random_faults import OVERLAPPING_FAULTS, Fault, hold_faults
from supervised_deployment import SupervisedDeployment, is_redundant
from wallet_faults import WALLET_FAULTS, WalletFaultRun
from wallet_history import list_violating_players, parse_history


class WalletActions(OperatorActions):
    # A wallet reads the certificates of its own connections only when it starts.
    kinds = (*(kind for kind in OperatorActions.kinds if kind != "authority_replacement"), "lease_trial",
             "engine_retirement")

    def __init__(self, deployment: SupervisedDeployment, seed: int, history: AnswerHistory,
                 rate: int) -> None:
        super().__init__(deployment, None, seed, history)
        self.wallets = WalletFaultRun(deployment, seed, rate)
        self._watch_path = deployment.directory / "instances.json"
        with self._watch_path.open("w") as output:
            self._watcher = deployment.start_process(
                deployment.executable, "engine", "active", f"--config={deployment.config_path}",
                "--engine=wallet", "--watch", "--json", "--timeout=60s", stdout=output)

    def run_faults(self, kinds: Sequence[str]) -> None:
        if kinds and kinds[0] in OVERLAPPING_FAULTS and self.random.random() < 0.7:
            kinds = ["instance_fault", *kinds]
        super().run_faults(kinds)
        self.record_published_instance()

    def record_published_instance(self) -> JsonObject:
        """Waits until the watch names the instance that serves requests, and returns its last line."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while True:
            address = self.wallets.wait_for_results().address
            assert self._watcher.poll() is None, f"the watch has exit_status={self._watcher.returncode}"
            lines = parse_json_lines(self._watch_path.read_text().rpartition("\n")[0])
            published = lines[-1] if lines else {}
            if published.get("address") == address or time.monotonic() > deadline:
                self.history.add_event("discovery", address=published.get("address"), active_address=address)
                return published

    def stop_recording(self) -> None:
        operations = parse_history(self.wallets.finish_run()[1])
        self.history.add_event("wallet", operation_count=len(operations),
                               violating_players=list_violating_players(operations))

    def inject_instance_fault(self, _node: str) -> Fault:
        server = self.random.choice([*self.wallets.servers, *[self.wallets.wait_for_results()] * 6])
        return hold_faults(self.random.choice(WALLET_FAULTS)(self.deployment, server))

    def inject_lease_trial(self, _node: str) -> Fault:
        def kill_primary() -> None:
            primary = self.deployment.restart_until(is_redundant)["primary"]
            # An instance whose lease an earlier fault has ended gets the time to exit.
            time.sleep(2)
            old_instance = self.record_published_instance()
            self.deployment.kill_node(primary)
            self.deployment.restart_until(is_redundant)
            time.sleep(2)
            instances = old_instance, self.record_published_instance()
            self.history.add_event("failover",
                                   takeover_ids=[instance["takeover_id"] for instance in instances])

        self.final_actions.append(kill_primary)
        yield True

    def inject_engine_retirement(self, _node: str) -> Fault:
        def retire_running_engine() -> None:
            self.deployment.restart_until(is_redundant)
            self.record_published_instance()
            self.run_command("engine retire", "--engine=wallet", must_succeed=False)

        self.final_actions.append(retire_running_engine)
        yield True
