"""The commits that write_recorder.py submits."""

import itertools
import random
from collections.abc import Iterator

MIB = 1 << 20
# One for each anonymous writer. A failover outlasts the short timeouts, which gives unknown outcomes.
WRITER_TIMEOUTS = (3, 3, 1, 0.2, 3, 0.03, 3, 3)
# Each writer has half the rate of the previous one.
WEIGHTED_WRITER_INDEXES = [index for index in range(len(WRITER_TIMEOUTS)) for _ in range(128 >> index)]


class Workload:
    def __init__(self) -> None:
        self._random = random.Random(1)
        self._commit_indexes = itertools.count()
        # New bytes for each commit would take too long for bursts of 80,000 commits/s.
        self._typical_payloads = [
            self._generate_records(self._random.randrange(4, 7), self._random.randrange(120, 180))
            for _ in range(1000)]

    def generate_arrivals(self, rate: int) -> Iterator[list[int]]:
        """Yields, for each millisecond, the writer index of each of its commits.

        Arrivals are Poisson. `rate` doubles for 5 ms of each second and for 500 ms of each 10 s.
        """
        expected_count = 0.0
        next_arrival = self._random.expovariate(1)
        for millisecond in itertools.count():
            is_burst = millisecond % 1000 < 5 or millisecond % 10_000 >= 9500
            expected_count += rate * (2 if is_burst else 1) / 1000
            writer_indexes = []
            while next_arrival < expected_count:
                next_arrival += self._random.expovariate(1)
                writer_indexes.append(self._random.choice(WEIGHTED_WRITER_INDEXES))
            yield writer_indexes

    def generate_commit(self) -> list[bytes]:
        """The first record is unique."""
        return [b"%016d" % next(self._commit_indexes), *self._draw_payload()]

    def _draw_payload(self) -> list[bytes]:
        draw = self._random.random()
        if draw >= 0.1:
            return self._random.choice(self._typical_payloads)
        if draw >= 1e-3:
            return self._generate_records(self._random.randrange(3), self._random.randrange(8))
        if draw >= 1e-4:
            return self._generate_records(1, self._random.randrange(65_536))
        if draw >= 2e-5:
            return self._generate_records(self._random.randrange(16_384), self._random.randrange(4))
        # With the commit's first record, these are max_commit_bytes and 16 bytes more.
        return self._generate_records(1, MIB - 16 if draw >= 5e-6 else MIB)

    def _generate_records(self, record_count: int, record_size: int) -> list[bytes]:
        return [self._random.randbytes(record_size) for _ in range(record_count)]
