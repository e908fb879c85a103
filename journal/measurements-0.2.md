# Measurements of 0.2

docs/performance.md has the medians. This page has each series, the failures and what is open.

## Series at 2c8393e

p99 in ms. The host withheld CPU time in the first series.

| Case | 1 | 2 | 3 |
|---|---|---|---|
| 8 cores: PostgreSQL | 8.09 | 3.15 | 3.35 |
| `minimal` | 2.37 | 1.46 | 1.48 |
| engine, TLS | 4.65 | 1.92 | 1.90 |
| engine | 4.65 | 1.86 | 1.89 |
| fleet, TLS | 10.2 | 3.69 | 4.85 |
| 0.1, TLS | 12.1 | 6.49 | 7.24 |
| real disk: PostgreSQL | 5.46 | 2.56 | 3.04 |
| real disk: engine, TLS | 3.31 | 1.72 | 2.03 |
| 4 cores: PostgreSQL | 4.46 | 3.33 | 3.65 |
| engine | 2.25 | 2.28 | 3.34 |
| engine, TLS | 3.15 | 4.10 | 4.33 |
| 2 cores: PostgreSQL | 5.26 | 6.23 | 5.59 |
| engine | 6.33 | 6.95 | 8.03 |
| 32 cores: PostgreSQL | 3.40 | 3.44 | 3.57 |
| engine, TLS | 1.89 | 1.85 | 2.15 |
| fleet, TLS, five polling loops | 1.70 | 1.80 | 1.64 |
| 0.1, TLS | 17.6 | 1.61 | 1.84 |
| engine, 40,000/s | 2.25 | 2.54 | 1.70 |
| fleet, 40,000/s | 1.63 | 1.63 | 1.66 |

Profiles: in the 8-core fleet the handler is 98% busy, and 65% of the samples are in the kernel and 15% in the cipher. On 4 cores the handlers
wait for a core 19-29% of the time, while the client's polling loop runs for 80% of it. Unexplained: p99.9 is 2.3-5.9 ms even at 40,000/s on
32 cores, where `minimal` has 1.6 ms at 250,000/s.

## Other cases at a1da5b8, on 8-core machines

- `engine-latency`, three 90 s pairs: wallet 11.5, 1.96, 2.16; `rwal bench` 15.5, 2.18, 2.75.
- `engine-lost`: gap 166 ms, nothing refused, p99 74 ms.
- `engine-rocksdb`: 39,500/s at a p99 of 11.2 ms; its own WAL 53,600/s at 8.1 ms.
- `host-names`, median gap: numeric 29 ms, first nameserver 39, all nameservers 44, the primary's name 38.
- `network-delay`: no epoch change. `network-limit`: three. `healthy-flag`: 100%. `random-conditions`: 6 of 10 could fail over, within 58 ms.
- `idle-logs`: no revision, but etcd used 25% of a core. The first attempt ran out of 32 GB of memory.
- `waiting-threads`, p99: 1.19 ms for 1 thread, 1.6 for 16, and 6.4-8.3 for 256. Not compared with 0.1.
- `replay-many-readers`, with the readers at `nice 10`: no epoch change, nothing refused, 319 MiB.
- `replay-latency` with an archive and readers did not finish: its wait timed out, with the archive 3.9 million commits behind.
- `archive-tournament` at 2c8393e on 32 partly contended cores, without and with the archive: incompressible 3.44 and 7.34, compressible 2.54 and 3.08.
  Runs of 8 s gave 2.49 and 3.47, and 2.46 and 2.87. Not profiled.

## S3 faults

The first full `s3-faults` run stopped archiving: every repeated PUT of one object ended without a response. The inferred cause is that the
server rejected the existing key before it had read the body, which made the proxy disconnect. The proxy now forwards an early answer, and a PUT
without any response is followed by a comparison with the stored object. The second run archived, verified and restored everything, but refused 28% of
the commits, because the archive lagged by 19 s. SeaweedFS, the Python proxy and the cluster shared 8 cores.

## Simulator

| Seeds | Failures | Cause | Action |
|---|---|---|---|
| 7000001 to 7100000 | 3 | A damaged archive object blocked `recover` | Fixed in the product |
| | 1 | A search by time gave `trimmed` after an expiry of only control records | Fixed in the product |
| | 7 | Reserve segments beyond the budget exceeded the check's 105% | The check allows the reserve while such a segment exists; the sizing rule gained 40 MiB |
| | 1 | The check waited for a deleted segment beyond the budget to return | Check changed |
| 7200001 to 7300000 | 2 | A history trial began during a pending restart or epoch change | Trials changed |
| 7400001 to 7500000 | 2 | Seeds 7423662 and 7442714: after `rwal archive override`, a read by time gets `trimmed` where the check expects a commit | Open; it is unknown whether the check or the search is wrong |

## Promise check at 741f53e

These runs of a release build of `741f53e` had no violation. They shared one virtual 8-core machine with each other and with other work.
*Faults* includes the operator's actions. The [journal](promise-check-0.2.md) has their options, the earlier runs and the violations that were fixed.

| Workload | Nodes | Disks | Variant | Faults | Confirmed | Refused | Unknown | Worst timeout overrun |
|---|---|---|---|---|---|---|---|---|
| `load` | 3 | tmpfs | Defaults | 301 | 6,423,854 | 1,001,776 | 49,465 | 74 ms |
| `load` | 3 | tmpfs | Three clusters at 10,000/s | 457 | 4,618,706 | 365,575 | 38,018 | 66 ms |
| `load` | 5 | ext4 | 10,000/s | 126 | 2,222,090 | 167,295 | 13,401 | 198 ms |
| `clients` | 3 | tmpfs | S3, upgraded from 0.1 | 61 | 112,251 | 9,684 | 2,414 | Not checked |
| `clients` | 5 | tmpfs | No TLS | 60 | 97,578 | 6,012 | 1,845 | Not checked |
| `clients` | 5 | tmpfs | Only trials of the status | 19 | 38,875 | 4,828 | 1,185 | Not checked |

## Faults

These [scenarios](../benchmarks/faults.md) ran at `a1da5b8`, each on its own 8-core virtual machine with varying contention. They use
the engine shape, TLS and reference disks at 250,000/s, and slow links 40,000/s. Each has ten trials. The *gap* is the longest
time without a confirmation.

| Fault | Median gap, ms | Worst gap, ms |
|---|---|---|
| Primary killed | 34 | 39 |
| Primary killed while the first nameserver is silent | 39 | 54 |
| Standby killed | 24 | 26 |
| Switchover | 21 | 24 |
| Primary paused | 248 | 269 |
| Standby paused | 272 | 299 |
| Primary cut off | 264 | 280 |
| Primary's disk stalled | 317 | 327 |
| Primary killed while the spare is 1 GB behind | 1,319 | 1,515 |
| Engine killed | 60 | 76 |
| Engine paused | 357 | 375 |
| Engine deadlocked | 394 | 408 |
| Engine cut off | 351 | 363 |
| Engine and primary paused together | 650 | 745 |

| Figure | Value |
|---|---|
| Replacement of a member with a slow link, worst of 60 | 1.4 s |
| A reader that is 3 GB behind reaches the tail | 8.1 s |
| A wiped spare copies 3 GB | 20.5 s |
| Overload with a 20 ms timeout: confirmed share of the disks' limit | 79% |
| Overload with a 50 ms timeout: confirmed share of the disks' limit | 90% |
| Overload with a 3 s timeout: confirmed share of the disks' limit | 92% |
| Overload: largest share of `unknown` commits | 0.05% |
| Restart of all nodes with full logs | 0.7 s |

## Archive

These are from the same commit and machines as the faults.

| Figure | Value |
|---|---|
| Search by time in 30,000 objects, `file://` | 62 ms |
| Search by time in 30,000 objects, `s3://` | 291 ms |
| `rwal verify`: rate | 3.1 GB/s |
| `rwal verify`: memory | 111 MiB |
| Restore with 20 GB in the archive, until writable | 1.5 s |
| Size of JSON events, over that from `zstd -1` plus headers | 1.09 |

## Separate machines

Three nodes and the load generator each have an 8-core virtual machine, with TLS, real disks and a tunnelled network whose round
trip is at least 2 ms. Each value is the median of three alternating runs of 8 s.

| Commits/s | Connections | p99 of release 0.1, ms | p99 at `a1da5b8`, ms |
|---|---|---|---|
| 40,000 | 2 | 18.6 | 15.7 |
| 40,000 | 64 | 21.1 | 20.1 |
| 100,000 | 2 | 156 | 24.1 |
| 100,000 | 64 | 34.6 | 72.9 |

## Review of the changed tests

Two independent reviews found weakened checks, and most were restored. Of 4,000 further seeds, 9100505 also fails with `trimmed` for a read by time.
These remain weaker than in 0.1:

- Checked loads have no Python readers, and their resolvers do not share the loaded client.
- The budget check allows the reserve after it was exhausted, and runs only with maintenance.
- `FixedSeedsPass` has 3,000 seeds instead of 600 to reach every event.
- The simulator does not decode commits after a trial has accepted lost commits.
- The harness's node and admin certificates have a host name, and its `kill` waits for the exit.
