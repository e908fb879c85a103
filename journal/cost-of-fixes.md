# The cost of the correctness fixes

## Method

In each series, `a7ece73` and a later commit ran alternately, three times each, on 8 cores of an otherwise idle 32-core AMD EPYC machine.
The machine is virtual, and its host has other tenants. The tables list the runs in order.

```sh
scripts/build rwal_cli
taskset -c 0-7 scripts/bench --tls --profile flush-only --rate 250000 --writers 64 --connections 2 OPTIONS
```

| Case | `OPTIONS` | Figure |
|---|---|---|
| Without an archive | `--duration 10s` | `latency_ms.p99` |
| With an archive | `--duration 90s --checkpoint-interval 0s --set archive_url=file://DIR` | `latency_ms.p99` |
| Failover | `--duration 10s --signal KILL --signal-after 5` | `max_confirmation_gap_ms` |

`DIR` is a new directory on tmpfs. The archive grows to 17 GiB.

## `ee19517`

| Figure, ms | Runs of `a7ece73` | Median | Runs of `ee19517` | Median |
|---|---|---|---|---|
| p99 without an archive | 4.75, 2.33, 2.36 | 2.36 | 3.93, 3.16, 2.61 | 3.16 |
| p99 with an archive | 6.75, 3.83, 6.36 | 6.36 | 8.98, 7.28, 6.88 | 7.28 |
| Failover gap | 32.6, 30.0, 24.8 | 30.0 | 34.0, 24.2, 22.0 | 24.2 |

No run had a refused, unknown, missing, duplicate or mismatched commit.

With an archive, each run of `ee19517` has a higher p99 than each run of `a7ece73`. The medians differ by 0.9 ms, which is less than the
2.9 ms range of `a7ece73`, so this series does not establish the size of the increase. For the other two figures, the ranges overlap.

`a7ece73` itself had a median of 6.36 ms with an archive here, and 2.82 ms in the series below. Compare figures only within a series.

## `9f7800a`

This series is earlier. No run had a refused or unknown commit, and the failover gap was not measured.

| Case | p99 of `a7ece73`, ms | p99 of `9f7800a`, ms |
|---|---|---|
| 10 s without an archive | 2.10, 3.59, 2.26 | 2.59, 2.34, 2.31 |
| 90 s with a `file://` archive on tmpfs, `--checkpoint-interval 0s` | 3.69, 2.82, 2.47 | 6.42, 6.16, 7.41 |

The second download of each object is the probable cause of the increase with an archive; it was not profiled.

## Pacing of a catch-up

After an outage of the store, the first seconds of a catch-up are paced less than before. In the simulator their ratio to the log's rate was up to
1.77, where `CatchesUpAThirdFaster` allowed 1.48. The uploader changes twice, and a nearly full log, which ends pacing, now begins at a third
of its capacity. That test now uses a larger log, and [bounds its first window again](changed-tests.md).
