"""Measures how long each thread of a process runs, and how long it waits for a core."""

import contextlib
from pathlib import Path


class ThreadMonitor:
    """The last sample of a thread remains after it exits."""

    def __init__(self, pid: int) -> None:
        self._directory = Path(f"/proc/{pid}/task")
        self._samples: dict[tuple[str, str], list[int]] = {}
        self.sample_threads()
        self._initial_samples = dict(self._samples)

    def sample_threads(self) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for thread in self._directory.iterdir():
                key = (thread / "comm").read_text().strip(), thread.name
                self._samples[key] = list(map(int, (thread / "schedstat").read_text().split()))

    def compute_usage(self) -> dict[str, dict[str, float]]:
        """Returns the totals of each thread that has run for 10 ms, by NAME/ID."""
        usage = {}
        for key, sample in self._samples.items():
            initial_sample = self._initial_samples.get(key, [0, 0, 0])
            run_ns, wait_ns, run_count = (last - first for first, last in zip(initial_sample, sample))
            if run_ns >= 10_000_000:
                usage["/".join(key)] = {"cpu_seconds": run_ns / 1e9, "core_wait_seconds": wait_ns / 1e9,
                                        "run_count": run_count}
        return usage
