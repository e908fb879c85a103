# Measurements of release 0.5

[docs/performance.md](../docs/performance.md) has the method. This page has every run of the final series, as `benchmarks/run` printed it, with shorter names.
Each series had a fresh, otherwise idle 32-core AMD EPYC virtual machine and a Clang unity build. *Steal* is the CPU time that the host withheld during the whole case, from `/proc/stat`.

## First series, at `7f249c43`

The order was `platform`, `platform-32`, freeze, `platform`, `platform-32`, kill, `platform`, `platform-32`, stall. No commit was refused or unknown, and every one was verified.

| Case | Steal, s | Thousands/s | p50, ms | p99 | p99.9 | Worst log's p99 | Slowest | Epoch changes | Readers' lag, p99 | Cores of the nodes | Of the clients | Writes per byte | MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `platform`, on untouched memory | 171 | 600 | 6.85 | 18.4 | 29 | 20.3 | 82.7 | 0 | 62.4 | 15.8 | 7.01 | 1.22 | 321 |
| `platform` | 2 | 600 | 4.62 | 8.85 | 18.4 | 9.9 | 75.8 | 0 | 57.4 | 16.3 | 7.3 | 1.24 | 321 |
| `platform` | 28 | 600 | 5.11 | 10.7 | 16.7 | 11.7 | 39.4 | 0 | 58.2 | 16.4 | 7.36 | 1.23 | 321 |
| `platform-32` | 0 | 250 | 2.7 | 4.06 | 5.54 | 4.2 | 12.2 | 0 | 15.3 | 5.9 | 3.4 | 1.43 | 320 |
| `platform-32` | 0 | 250 | 2.74 | 4.33 | 6.59 | 4.42 | 10.9 | 0 | 15.3 | 5.89 | 3.45 | 1.43 | 318 |
| `platform-32` | 0 | 250 | 2.75 | 4.23 | 7.8 | 4.33 | 16.5 | 0 | 15.7 | 5.93 | 3.48 | 1.44 | 322 |

**The targets for p99, 5 ms and 4 ms, are missed.** The 16 cores are exceeded in two of three runs. Refusals, epoch changes, memory and writes meet theirs.

### Node faults under the platform load

A phase has the milliseconds from the fault until half, 90% and all of the 166 or 167 affected logs had finished it. Those of a stall include the start of `rwal inject`.
Steal was 9 s in the 178 s of the freezes, 3 s in the 120 s of the kills, and 2 s in the 100 s of the stalls.

| Fault | Role | Slowest commit | Slowest in the second before | Drained | Detected | Reserved | Synchronized | Activated | Other changes |
|---|---|---|---|---|---|---|---|---|---|
| `freeze` | primary | 162 | 13.5 | 250 | 42.2, 46.8, 46.9 | 59.8, 61.3, 63.4 | 72.1, 75.9, 76 | 84.3, 89.8, 94 | 0 |
| `freeze` | standby | 166 | 25.5 | 1200 | 45.8, 46.2, 46.5 | 64.7, 70.2, 71.3 | 84.3, 85.9, 153 | 99.3, 102, 157 | 0 |
| `freeze` | primary | 162 | 33.8 | 257 | 44, 47.2, 47.4 | 67.3, 68.5, 71 | 77.8, 86.4, 93.2 | 99.1, 108, 111 | 0 |
| `freeze` | standby | 492 | 18.1 | 1389 | 46.2, 47.5, 47.7 | 71.6, 73.5, 74.3 | 88.4, 94.4, 137 | 94.7, 104, 142 | 42 |
| `freeze` | primary | 369 | 16.1 | 1830 | 45.9, 46.2, 46.5 | 63.8, 71.2, 71.5 | 80.2, 87.8, 88.4 | 100, 104, 105 | 0 |
| `freeze` | standby | 198 | 14.1 | 440 | 43, 47, 47.2 | 75.3, 79.7, 79.9 | 89.4, 105, 177 | 96.8, 118, 183 | 0 |
| `freeze` | primary | 221 | 19.6 | 1130 | 46.2, 47.1, 47.3 | 70.8, 75.6, 76.9 | 82.1, 87.8, 91.2 | 89.2, 100, 101 | 0 |
| `kill` | primary | 100 | 24.8 | 600 | 10.6, 19.7, 19.9 | 27.3, 33.3, 34.2 | 39.9, 43.6, 54.5 | 48.9, 55.2, 61.1 | 0 |
| `kill` | standby | 105 | 12.2 | 120 | 8.95, 18.3, 18.6 | 31, 33, 33.3 | 45.1, 56.3, 72.8 | 56.8, 69, 79.9 | 0 |
| `kill` | primary | 176 | 15.3 | 180 | 16.3, 23.7, 23.9 | 34.9, 37.4, 37.4 | 52.3, 56.5, 60.2 | 73.6, 75.5, 77.7 | 0 |
| `kill` | standby | 121 | 13.9 | 160 | 19.9, 29, 29.3 | 40, 49.7, 50.5 | 55.8, 63.1, 65.4 | 77.7, 80.4, 80.8 | 0 |
| `kill` | primary | 152 | 13.6 | 150 | 21.2, 23, 23.4 | 34.1, 35.7, 37.3 | 45.5, 51.5, 55 | 64.1, 67.9, 68.6 | 0 |
| `stall` | primary | 127 | 22.6 | 280 | 127, 128, 129 | 147, 150, 151 | 163, 165, 206 | 174, 177, 212 | 0 |
| `stall` | standby | 171 | 22.7 | 1540 | 120, 120, 121 | 138, 141, 142 | 163, 174, 239 | 181, 188, 244 | 0 |
| `stall` | primary | 162 | 12.9 | 2160 | 123, 123, 124 | 139, 143, 145 | 159, 165, 231 | 177, 188, 236 | 0 |
| `stall` | standby | 135 | 11.7 | 290 | 146, 147, 147 | 162, 165, 168 | 185, 202, 231 | 199, 214, 234 | 0 |

**All three targets are missed in the worst trial:** 492 ms against 250 for a freeze, 176 against 150 for a kill, and 171 against 150 for a stall. The medians are 198, 121 and 149 ms.

- After a freeze, every first epoch change had ended by 183 ms. In the trial of 369 ms they had ended by 105 ms, so most of that delay came after the activation. Its cause was not traced.
- In the trial of 492 ms, 42 further changes had the cause `primary is unreachable`. That is the number of logs that one pair of nodes shares. Which node they blamed was not recorded.
- A trial takes about 21 s, with the return of the roles. The series' timeouts allowed less, and ended the freezes after 7 of 10 trials and the kills after 5 of 6. The unfinished trials have no result.
  The kills were ended with SIGKILL, so their files may have remained in tmpfs during the last three cases.

## Second series, at `63aec86e`

The machine had Zen 3 cores. **Its host withheld up to 8 cores during the first and the last third of the series**, so those runs show overload rather than the usual figures. The tables are in the order of the runs.

| Case, 20 s | Steal, s | In seconds | Result |
|---|---|---|---|
| `platform-idle` | 84 | 39 | The nodes took 0.549 cores, against a target of 0.5. 321 MiB, no epoch change. |
| `platform-archive` | 480 | 57 | 357,000/s confirmed, 3,942,229 refused and 139,276 unknown. p50 1,074 ms, 1,317 epoch changes, 14.4 cores, 421 MiB, 1.32 writes per byte. |
| `platform-10000` | 794 | 111 | No result within the timeout of 110 s |

`failover-platform-network-faults --trials 1` had 197 s of steal in 99 s. Nothing was refused. The target is 250 ms.

| Fault | Role | Slowest commit | Slowest in the second before | Drained | Detected | Reserved | Synchronized | Activated | Other changes |
|---|---|---|---|---|---|---|---|---|---|
| `partition` | primary | 211 | 44.6 | 2010 | 58.7, 62, 62.2 | 79.2, 83.3, 83.6 | 91.5, 103, 109 | 100, 117, 119 | 0 |
| `partition-output` | primary | 530 | 140 | 2029 | 81.3, 90.1, 90.4 | 138, 145, 150 | 190, 211, 318 | 226, 245, 331 | 0 |
| `partition-input` | primary | 537 | 22.2 | 2010 | 55.4, 92.1, 92.5 | 78.3, 120, 123 | 95.8, 142, 148 | 117, 153, 154 | 0 |
| `peer-loss` | primary | 210 | 116 | 287 | 97.5, 97.8, 97.8 | 114, 114, 115 | 133, 133, 200 | 142, 142, 206 | 0 |

**The rolling restart under the platform load failed**, with 220 s of steal in 128 s. Its wait for `can_fail_over` on every log timed out. The first log in the error had 18.7 million commits, which only the hot log reaches.
It was in epoch 1, with members n2 and n3 and spare n7, and had `writable` false. The rest of the error was not kept, and the cause is not known. The rack loss, the returning node and the slow disk
were to follow on the same cluster, so they were not measured.

### Faults of one log

`failover-one-log-FAULT --trials 2`, with no steal. Nothing was refused.

| Fault | Role | Slowest commit | Slowest in the second before | Drained | Detected | Reserved | Synchronized | Activated | Other changes |
|---|---|---|---|---|---|---|---|---|---|
| `kill` | primary | 24.7 | 3.25 | 0 | 5.54 | 8.24 | 10.4 | 12.5 | 0 |
| `kill` | standby | 19.9 | 3.65 | 0 | 5.35 | 8.45 | 14.4 | 16.5 | 0 |
| `freeze` | primary | 76.8 | 5.96 | 76.9 | 46.6 | 50.3 | 52.7 | 55.5 | 0 |
| `freeze` | standby | 81.8 | 8.86 | 81.5 | 45.4 | 50.8 | 69.1 | 72.3 | 0 |
| `stall` | primary | 46.8 | 4.73 | 93.9 | 74.9 | 77.3 | 89.7 | 92 | 0 |
| `stall` | standby | 56.6 | 3.37 | 77.6 | 74.8 | 79.1 | 93.5 | 95.9 | 0 |
| `rolling-restart` | all | 41.8 | 3.48 | 1790 |  |  |  |  | 3 |
| `rolling-restart` | all | 72.9 | 3.47 | 1867 |  |  |  |  | 3 |
| `rack-loss` | primary | 428 | 4.72 | 570 | 46.7 | 383 | 385 | 389 | 0 |
| `rack-loss` | standby | 275 | 2.87 | 441 | 63.6 | 235 | 258 | 260 | 0 |
| `partition` | primary | 62.6 | 3.26 | 92.3 | 55.8 | 59.3 | 61.5 | 64 | 0 |
| `partition` | standby | 76.8 | 2.89 | 76.6 | 54.3 | 58.5 | 74.8 | 77.8 | 0 |
| `partition-output` | primary | 76.6 | 3.16 | 98.6 | 56 | 59.8 | 62.4 | 65.4 | 0 |
| `partition-output` | standby | 78.4 | 3.04 | 88 | 56.4 | 60.1 | 79.1 | 81.4 | 0 |
| `partition-input` | primary | 79.4 | 12.8 | 88.7 | 57.3 | 60.5 | 62.7 | 64.9 | 0 |
| `partition-input` | standby | 81 | 3.63 | 88 | 60.6 | 65.7 | 85.3 | 88.5 | 0 |
| `peer-loss` | primary | 104 | 5.67 | 106 | 74.3 | 77.4 | 100 | 106 | 0 |
| `peer-loss` | standby | 97.8 | 4.65 | 104 | 72.4 | 75.2 | 96.1 | 98.4 | 0 |

The rolling restart misses its 25 ms, and the loss of a peer its 100 ms. The others meet their targets, in two trials instead of five.

### One log against `00feb70` and PostgreSQL

Each round ran `00feb70` through its own `scripts/bench`, and then `one-log-saturation`, `one-log-million` and `one-log-8-cores`, with the same arguments. Only the first round had no steal.
A cell has the three rounds. The steal of release 0.5 includes that of PostgreSQL's run in the same case. CPU is seconds per million commits, of both members.

| Case | System | Steal, s | Thousands/s | p50, ms | p99, ms | p99.9, ms | Refused | CPU |
|---|---|---|---|---|---|---|---|---|
| Saturation | 0.4 | 0, 0, 34 | 934, 966, 650 | 34, 33, 49 | 194, 188, 238 | 261, 259, 310 | 0 | 4.5, 4.4, 5.3 |
| | 0.5 | 1, 101, 88 | 1,931, 484, 951 | 20, 55, 39 | 37, 489, 208 | 45, 717, 257 | 0 | 6.0, 7.5, 6.7 |
| | PostgreSQL | | 1,795, 891, 1,508 | | | | | 2.2, 3.0, 2.6 |
| 1,000,000/s | 0.4 | 0, 47, 39 | 906, 532, 615 | 37, 2,047, 1,594 | Refused | Refused | 238,138; 2,493,659; 1,928,090 | 4.5, 5.5, 5.5 |
| | 0.5 | 0, 129, 78 | 1,000, 531, 787 | 1.84, 2,080, 43 | 3.19, refused, refused | 6.92, refused, refused | 0; 2,462,808; 1,101,615 | 13.1, 7.1, 7.5 |
| | PostgreSQL | | 1,002, 908, 1,000 | 3.37, 302, 5.04 | 7.33, overloaded, 15.1 | 12.3, overloaded, 20.3 | | 2.6, 2.9, 3.3 |
| 250,000/s on 8 cores | 0.4 | 0, 28, 1 | 250 | 1.50, 10.4, 1.86 | 2.31, 49.8, 5.08 | 4.69, 69.7, 6.85 | 0 | 8.4, 7.7, 9.1 |
| | 0.5 | 0, 56, 30 | 250 | 1.42, 26.1, 6.72 | 2.41, 142, 25.8 | 4.82, 206, 35.4 | 0 | 8.3, 7.7, 9.0 |
| | PostgreSQL | | 250 | 2.39, 4.9, 3.65 | 3.16, 20.6, 11.1 | 3.5, 32.2, 16.3 | | 7.0, 8.3, 9.4 |
| | 0.5, 64 connections | | 250 | 3.25, 6.78, 14.3 | 6.33, 16.5, 40.6 | 8.36, 23.5, 54.8 | 0 | 12.3, 12.2, 10.3 |

In the first round, saturation is 1.08 times PostgreSQL's (target 1.1), p99 at 1,000,000/s 0.44 times (0.6), and p99 on 8 cores 0.76 times (0.6). That is one run each.
**With steal, rwal lost more than PostgreSQL in all six pairs.** A commit passes more threads in rwal, which may be the cause. The steal of the two runs of a pair was not measured separately.

| Case, one run | Steal, s | In seconds | Result |
|---|---|---|---|
| `one-log-bandwidth` | 66 | 20 | 521,000/s |
| `one-log-bursts` | 75 | 16 | p50 50.9 ms, p99 751 ms |
| `one-log-large-commits` | 48 | 22 | p50 33.3 ms, p99 133 ms |
| `one-log-catch-up` | 70 | 23 | 1,489 MB at 732 MB/s, or 579 MB/s with the node's start |

The series ended before `one-log-10000-connections` had a result. [Earlier runs](one-log-limits.md#results) have these cases with less steal.
