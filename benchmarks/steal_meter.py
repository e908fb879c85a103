"""The CPU time that the host of a virtual machine withholds."""

import os
import time
from pathlib import Path

STEAL_COLUMN_INDEX = 8


def read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[STEAL_COLUMN_INDEX]) / os.sysconf("SC_CLK_TCK")


class StealMeter:
    def __init__(self) -> None:
        self._start_time = time.monotonic()
        self._start_steal_seconds = read_steal_seconds()

    def measure_cores(self) -> float:
        """Returns the mean number of withheld cores since the construction."""
        return (read_steal_seconds() - self._start_steal_seconds) / (time.monotonic() - self._start_time)
