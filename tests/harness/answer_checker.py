"""Checks the answers of all clients and commands across the branches of several logs.

As a program, it checks the history file in its argument.

A commit's first record is a unique number, its value. Each event has the times `start` and `end`, and the
`log` that its client was configured for. An event without a `log_id` belongs to the log's current branch.

    branch        The log continues as `log_id`. A new one has `parent`, the printed `fork_lsn`, and `keeps`,
                  which says whether it must have all "confirmed" or all "archived" commits, or an lsn.
    commit        The `outcome` and `lsn` of `value`. With a named writer, it may have a `predecessor`.
    resolution    The same from resolve_commit.
    read          `entries` of lsn, value and time. Optional: `from_lsn`, `to_lsn`, `is_final`, and
                  `from_time` with `to_time`.
    state         A stored state has the `digest` of the commits from `first_lsn` through `lsn`.
    log_mismatch  The stored position of `lsn` and `position_log_id` was rejected.
    end           `lsn` was the end of the log.
    trimmed       `lsn` is no longer retained.
    expiry        The history through `lsn` expired, for `before_time_ns` and with `consumer_lsns`.
    override      An archive override may have discarded the commits from `first_lsn` through `lsn`.
    clock         The true `unix_time` at the event's end.
    uncertain_period  `rwal history` marks the times from `first_lsn` through `lsn` as uncertain.
    discovery     A watch had `address` while the instance at `active_address` served requests.
    failover      The engine's `takeover_ids` before and after a failover of the log, without other faults.
    wallet        Of `operation_count` operations, those of `violating_players` are not linearizable.
    checkpoint    `consumer` was advanced to `lsn`.
    consumers     The listed `positions`.
    status        Fields of `rwal status`. Optional: if the log then `has_committed` or `has_failed_over`.
    command       `exit_status`, and whether the command `must_succeed`.
"""

import json
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from operator import itemgetter
from pathlib import Path

from answer_history import compute_digest, parse_time_ns
from deployment import JsonObject, parse_json_lines

MAX_TIME_ERROR_SECONDS = 1


@dataclass(eq=False)
class Branch:
    log: str
    parent: "Branch | None" = None
    fork_lsn: int = 0
    # By lsn, above `fork_lsn`. The end of a lost branch may have commits that no client has reported.
    values: dict[int, int] = field(default_factory=dict)
    times: dict[int, int] = field(default_factory=dict)
    final_lsn: int | None = None
    uncertain_periods: list[range] = field(default_factory=list)
    # By subject: pairs of a time and the highest lsn that was reported until then.
    reports: defaultdict[str, list[tuple[float, int]]] = field(default_factory=lambda: defaultdict(list))

    def find_owner(self, lsn: int) -> "Branch":
        return self.parent.find_owner(lsn) if self.parent and lsn <= self.fork_lsn else self

    def has_ancestor(self, other: "Branch | None") -> bool:
        return other is self or (self.parent is not None and self.parent.has_ancestor(other))

    def add_report(self, subject: str, time: float, lsn: int) -> None:
        if lsn > self.get_reported_lsn(subject, time):
            self.reports[subject].append((time, lsn))

    def get_reported_lsn(self, subject: str, end_time: float) -> int:
        return next((lsn for time, lsn in reversed(self.reports[subject]) if time <= end_time), 0)


class AnswerChecker:
    """Each `index_` method runs in the order of the events' ends, and each `check_` method afterwards."""

    def __init__(self, events: list[JsonObject]) -> None:
        self.violations: dict[str, JsonObject] = {}
        self.counts: Counter[str] = Counter()
        self._events = sorted(events, key=itemgetter("end"))
        self._activations = [event for event in self._events if event["kind"] == "branch"]
        self._expiries = [event for event in self._events if event["kind"] in ("expiry", "override")]
        self._unix_offset: float | None = None  # Of the events' times.
        self._locations: dict[int, tuple[Branch, int]] = {}  # By value.
        self._branches: dict[str, Branch] = {}
        for event in self._activations:
            parent = self._branches.get(event.get("parent", ""))
            self._branches.setdefault(event["log_id"], Branch(event["log"], parent, event.get("fork_lsn", 0)))

    def run_passes(self) -> None:
        branches = [self._find_branch(event) for event in self._events]
        for prefix in "index", "check":
            for event, branch in zip(self._events, branches):
                if branch and (method := getattr(self, f"{prefix}_{event['kind']}", None)):
                    method(event, branch)

    def index_branch(self, event: JsonObject, branch: Branch) -> None:
        keeps = event.get("keeps")
        if branch.parent and isinstance(keeps, str):
            self._check_rule(branch.fork_lsn >= branch.parent.get_reported_lsn(keeps, event["end"]),
                             "false_bound", event)
        self._check_rule(not isinstance(keeps, int) or branch.fork_lsn == keeps, "false_bound", event)

    def index_commit(self, event: JsonObject, branch: Branch) -> None:
        self.index_resolution(event, branch)
        if event["outcome"] == "confirmed":
            self._check_rule(branch in self._list_current_branches(event), "two_histories", event)
            self._check_rule(event["lsn"] > branch.get_reported_lsn("confirmed", event["start"]), "reordered",
                             event)

    def index_resolution(self, event: JsonObject, branch: Branch) -> None:
        self.counts[f"{event['client']}_{event['kind']}_{event['outcome']}"] += 1
        if event["outcome"] == "confirmed":
            self._add_entry(event, branch, event["lsn"], event["value"])

    def index_read(self, event: JsonObject, branch: Branch) -> None:
        lsns = [lsn for lsn, _, _ in event["entries"]]
        self.counts[f"{event['client']}_read_commits"] += len(lsns)
        first_lsn = event.get("from_lsn", lsns[0] if lsns else 1)
        last_lsn = event.get("to_lsn", first_lsn + len(lsns) - 1)
        self._check_rule(lsns == list(range(first_lsn, last_lsn + 1)), "reader_error", event)
        for lsn, value, time_ns in event["entries"]:
            self._add_entry(event, branch, lsn, value)
            if time_ns is not None:
                self._check_rule(branch.find_owner(lsn).times.setdefault(lsn, time_ns) == time_ns,
                                 "wrong_time", event)
        if event.get("is_final"):
            branch.final_lsn = last_lsn

    def index_end(self, event: JsonObject, branch: Branch) -> None:
        known_lsn = max(branch.fork_lsn, branch.get_reported_lsn("confirmed", event["start"]))
        self._check_rule(event["lsn"] >= known_lsn, "stale_end", event)
        branch.add_report("confirmed", event["end"], event["lsn"])

    def index_checkpoint(self, event: JsonObject, branch: Branch) -> None:
        branch.add_report(f"consumer {event['consumer']}", event["end"], event["lsn"])

    def index_consumers(self, event: JsonObject, branch: Branch) -> None:
        for subject in branch.reports:
            if subject.startswith("consumer "):
                lsn = event["positions"].get(subject.removeprefix("consumer "), 0)
                self._check_rule(lsn >= branch.get_reported_lsn(subject, event["start"]), "lost_change",
                                 event)

    def index_status(self, event: JsonObject, branch: Branch) -> None:
        branch.add_report("confirmed", event["end"], event["commit_lsn"])
        branch.add_report("archived", event["end"], event["archived_lsn"])
        for answer, result in ("writable", "has_committed"), ("can_fail_over", "has_failed_over"):
            if result in event:
                self.counts[f"tested_{answer}_{str(event[answer]).lower()}"] += 1
                self._check_rule(event[result] or not event[answer], f"false_{answer}", event)

    def index_clock(self, event: JsonObject, _branch: Branch) -> None:
        self._unix_offset = event["unix_time"] - event["end"]

    def index_uncertain_period(self, event: JsonObject, branch: Branch) -> None:
        branch.uncertain_periods.append(range(event["first_lsn"], event["lsn"] + 1))

    def check_branch(self, event: JsonObject, branch: Branch) -> None:
        times = [branch.find_owner(branch.fork_lsn).times.get(branch.fork_lsn, 0),
                 *(time_ns for _, time_ns in sorted(branch.times.items()))]
        self._check_rule(all(left <= right for left, right in pairwise(times)), "wrong_time", event)
        reported_lsn = branch.get_reported_lsn("confirmed", self._events[-1]["end"])
        self._check_rule(branch.final_lsn is None or reported_lsn <= branch.final_lsn, "lost", event)

    def check_commit(self, event: JsonObject, branch: Branch) -> None:
        self.check_resolution(event, branch)
        if (location := self._locations.get(event["value"])) is None:
            return
        owner, lsn = location
        self._check_rule(owner.log == event["log"], "wrong_log", event)
        if event["outcome"] == "confirmed":
            self._check_commit_time(event, owner, lsn)
        if predecessor := event.get("predecessor"):
            if predecessor in self._locations:
                self._check_rule(self._locations[predecessor][1] < lsn, "reordered", event)
            else:
                first_lsn = event["start_lsn"] + 1
                self._check_rule(self._list_entries(owner, first_lsn, lsn) is None, "missing_predecessor",
                                 event)

    def check_resolution(self, event: JsonObject, _branch: Branch) -> None:
        self._check_rule(event["outcome"] != "refused" or event["value"] not in self._locations,
                         "refused_yet_present", event)

    def check_read(self, event: JsonObject, branch: Branch) -> None:
        """Times do not decrease, so only the neighbors of the printed commits can be missing."""
        if "from_time" not in event:
            return
        self.counts["reads_by_time"] += 1
        period = range(parse_time_ns(event["from_time"]), parse_time_ns(event["to_time"]) + 1)
        entries = event["entries"]
        other_lsns = ((entries[0][0] - 1, entries[-1][0] + 1) if entries
                      else range(branch.get_reported_lsn("confirmed", event["start"]) + 1))
        other_times = (branch.find_owner(lsn).times.get(lsn, -1) for lsn in other_lsns)
        self._check_rule(all(time_ns in period for _, _, time_ns in entries)
                         and not any(time_ns in period for time_ns in other_times), "wrong_period", event)

    def check_discovery(self, event: JsonObject, _branch: Branch) -> None:
        self.counts["discoveries"] += 1
        self._check_rule(event["address"] == event["active_address"], "stale_instance", event)

    def check_failover(self, event: JsonObject, _branch: Branch) -> None:
        self._check_rule(len(set(event["takeover_ids"])) == 1, "spurious_takeover", event)

    def check_wallet(self, event: JsonObject, _branch: Branch) -> None:
        self.counts["wallet_operations"] += event["operation_count"]
        self._check_rule(not event["violating_players"], "not_linearizable", event)

    def check_state(self, event: JsonObject, branch: Branch) -> None:
        if (entries := self._list_entries(branch, event["first_lsn"], event["lsn"])) is not None:
            self.counts[f"{event['client']}_states"] += 1
            self._check_rule(compute_digest(entries) == event["digest"], "wrong_state", event)

    def check_log_mismatch(self, event: JsonObject, branch: Branch) -> None:
        self.counts[f"{event['client']}_log_mismatches"] += 1
        if (named := self._branches.get(event["position_log_id"])) and branch.has_ancestor(named):
            self._check_rule(named.find_owner(event["lsn"]) is not branch.find_owner(event["lsn"]),
                             "false_mismatch", event)

    def check_trimmed(self, event: JsonObject, _branch: Branch) -> None:
        self._check_rule(any(expiry["log"] == event["log"] and expiry["start"] <= event["end"]
                             and expiry.get("first_lsn", 1) <= event["lsn"] <= expiry["lsn"]
                             for expiry in self._expiries), "trimmed_early", event)

    def check_expiry(self, event: JsonObject, branch: Branch) -> None:
        lsn = event["lsn"]
        self._check_rule(branch.find_owner(lsn).times.get(lsn, 0) < event["before_time_ns"]
                         and lsn <= min(event["consumer_lsns"], default=lsn), "trimmed_early", event)

    def check_command(self, event: JsonObject, _branch: Branch) -> None:
        self.counts["commands"] += 1
        self._check_rule(event["exit_status"] in (0, 1, 2)
                         and event["must_succeed"] in (None, event["exit_status"] == 0),
                         "wrong_exit_status", event)

    def _check_commit_time(self, event: JsonObject, owner: Branch, lsn: int) -> None:
        if self._unix_offset is None or lsn not in owner.times:
            return
        is_uncertain = any(lsn in period for period in owner.uncertain_periods)
        self.counts["uncertain_times" if is_uncertain else "certain_times"] += 1
        time = owner.times[lsn] / 1e9 - self._unix_offset
        error_seconds = max(event["start"] - time, time - event["end"])
        self._check_rule(is_uncertain or error_seconds <= MAX_TIME_ERROR_SECONDS, "wrong_time", event)

    def _list_current_branches(self, event: JsonObject) -> list[Branch]:
        """Returns each branch that was the log's current one at some time during `event`."""
        branches: list[Branch] = []
        for activation in self._activations:
            if activation["log"] == event["log"] and activation["end"] <= event["end"]:
                if activation["end"] <= event["start"]:
                    branches.clear()
                branches.append(self._branches[activation["log_id"]])
        return branches

    def _find_branch(self, event: JsonObject) -> Branch | None:
        if "log_id" in event:
            branch = self._branches.get(event["log_id"])
            self._check_rule(branch is not None and branch.log == event["log"], "wrong_log", event)
            return branch
        branches = self._list_current_branches(event)
        self.counts["events_without_a_branch"] += len(branches) != 1
        return branches[0] if len(branches) == 1 else None

    def _add_entry(self, event: JsonObject, branch: Branch, lsn: int, value: int) -> None:
        owner = branch.find_owner(lsn)
        self._check_rule(owner.values.setdefault(lsn, value) == value,
                         "lost" if owner is branch else "false_bound", event)
        self._check_rule(self._locations.setdefault(value, (owner, lsn)) == (owner, lsn), "duplicated", event)
        branch.add_report("confirmed", event["end"], lsn)

    @staticmethod
    def _list_entries(branch: Branch, first_lsn: int, last_lsn: int) -> list[tuple[int, int]] | None:
        """Returns None if no client has reported one of the commits."""
        try:
            return [(lsn, branch.find_owner(lsn).values[lsn]) for lsn in range(first_lsn, last_lsn + 1)]
        except KeyError:
            return None

    def _check_rule(self, is_satisfied: bool, rule: str, event: JsonObject) -> None:
        if not is_satisfied:
            violation = {"rule": rule, "count": 0, "first_event": event | {"entries": None}}
            self.violations.setdefault(rule, violation)["count"] += 1


def check_answers(events: list[JsonObject]) -> JsonObject:
    checker = AnswerChecker(events)
    checker.run_passes()
    return {"violations": list(checker.violations.values()), "counts": checker.counts}


if __name__ == "__main__":
    report = check_answers(parse_json_lines(Path(sys.argv[1]).read_text()))
    print(json.dumps(report))
    sys.exit(bool(report["violations"]))
