"""The phases of simultaneous epoch changes, from the log lines of the nodes."""

import re
from collections import Counter
from dataclasses import dataclass
from datetime import datetime

from deployment import Deployment
from measurements import Metrics

PHASES = ["detected", "reserved", "synchronized", "activated"]
ACTIVATION_PATTERN = re.compile(
    r"^(\S+) \S+ info: (?:log_name=(\S+): )?activated epoch=\d+ after reservation=(\S+)ms "
    r"synchronization=(\S+)ms activation=(\S+)ms: (.*)$", re.MULTILINE)


@dataclass(frozen=True)
class EpochChange:
    log_name: str
    cause: str  # Without values.
    phase_ends_ms: list[float]  # Of each of PHASES.


def read_epoch_changes(deployment: Deployment, start_time: float, end_time: float) -> list[EpochChange]:
    """Returns the changes that ended between two Unix times, in order. Times are since `start_time`."""
    changes = []
    for path in deployment.config_path.parent.glob("n*.log"):
        for time_text, log_name, *durations, cause in ACTIVATION_PATTERN.findall(path.read_text()):
            if start_time < (activation_time := datetime.fromisoformat(time_text).timestamp()) < end_time:
                end_ms = 1000 * (activation_time - start_time)
                changes.append(EpochChange(
                    log_name or "default", re.sub(r"=\d+|, with .*| to (the|n\d).*", "", cause).strip(),
                    [end_ms - sum(map(float, durations[index:])) for index in range(len(PHASES))]))
    return sorted(changes, key=lambda change: change.phase_ends_ms)


def list_quantiles(values: list[float]) -> list[float]:
    """The median, the 90th percentile and the maximum."""
    return [sorted(values)[int(fraction * (len(values) - 1))] for fraction in (0.5, 0.9, 1)]


def summarize_changes(changes: list[EpochChange], log_names: set[str],
                      busiest_log: str = "") -> tuple[Metrics, dict[str, int]]:
    """`log_names` have lost a member. Also counts the causes of all but the first change of each."""
    first_changes = {change.log_name: change for change in reversed(changes) if change.log_name in log_names}
    causes = Counter(change.cause for change in changes if first_changes.get(change.log_name) is not change)
    metrics: Metrics = {"logs": len(first_changes), "other_changes": causes.total()}
    for index, phase in enumerate(PHASES if first_changes else []):
        metrics[phase] = list_quantiles([change.phase_ends_ms[index] for change in first_changes.values()])
    if busiest_log in first_changes and len(first_changes) > 1:
        metrics["busiest_log"] = first_changes[busiest_log].phase_ends_ms
    return metrics, dict(causes)
