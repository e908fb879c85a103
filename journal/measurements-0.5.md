# Measurements of release 0.5

[docs/performance.md](../docs/performance.md) has the method. This page has every run of three series, as `benchmarks/run` printed it, with shorter names.
Each series had a fresh, otherwise idle 32-core AMD EPYC virtual machine and a Clang unity build. In the first two, *steal* is the CPU time that the host withheld during the whole case, from `/proc/stat`.

## Final series, at `170bbd71`

Three fresh machines, A, B and C (family 25), ran for 10, 10 and 8 minutes. **The host of B withheld up to 13 cores for its first seven minutes.** Steal is in cores here: during the load for the cases with 12 nodes, otherwise during the whole case.
`895760f5` is the previous state, and ran through its own `benchmarks/run`. The first run on each machine touched new memory. Every confirmed commit was verified.

### Many logs

The rows of each machine are in the order of the runs.

| Machine | Case | Steal | Thousands/s | p50, ms | p99 | p99.9 | Worst log's p99 | Slowest | Epoch changes | Readers' lag, p99 | Cores of the nodes | Of the clients | Writes per byte | MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A | `895760f5` for 30 s | 4.03 | 600 | 8.13 | 23.6 | 44.3 | 30 | 96.9 | 0 | 65 | 15.1 | 6.49 | 1.27 | 321 |
| A | `platform` | 0.92 | 600 | 3.59 | 9.11 | 13.4 | 10 | 26.7 | 0 | 89.1 | 16.4 | 6.74 | 1.21 | 331 |
| A | `platform-32` | 0.01 | 250 | 2.49 | 3.44 | 6.16 | 3.54 | 12.9 | 0 | 16.4 | 6.1 | 3.83 | 1.39 | 320 |
| A | `895760f5` for 30 s | 0.04 | 600 | 4.72 | 8.98 | 14.9 | 10 | 41.6 | 0 | 57.7 | 16.4 | 7.36 | 1.29 | 321 |
| A | `platform` | 0.01 | 600 | 3.05 | 4.82 | 8.65 | 5.41 | 30.1 | 0 | 79.7 | 16.9 | 6.76 | 1.22 | 332 |
| B | `895760f5` for 30 s | 8.37 | 530 | 38.5 | Refused | Refused | Refused | Refused | 375 | 19462 | 13.9 | 5.26 | 1.28 | 365 |
| B | `platform` | 10.17 | 483 | 28.8 | Refused | Refused | Refused | Refused | 82 | 26575 | 12.2 | 4.93 | 1.22 | 383 |
| B | `platform-32` | 0.01 | 250 | 2.47 | 3.34 | 4.98 | 3.44 | 9.46 | 0 | 16.1 | 6.12 | 3.83 | 1.39 | 321 |
| B | `platform-32` | 0.01 | 250 | 2.52 | 3.56 | 7.37 | 3.67 | 14.7 | 0 | 16.6 | 6.18 | 3.87 | 1.39 | 321 |
| C | `platform-idle` | 0.17 in the whole case | 0.0009 | 1.55 | 2.14 | 2.14 | 2.14 | 2.14 | 0 | 3.4 | 0.393 | 0.11 | 8.79 | 321 |
| C | `platform-archive` for 30 s | 2.10 | 600 | 5.96 | 19 | 28.7 | 25 | 52.7 | 0 | 110 | 18.3 | 6.18 | 1.24 | 324 |
| C | `platform-10000` for 30 s | 2.97 | 599 | 12 | 79.2 | 199 | 149 | 317 | 6 | 1996 | 18 | 6.43 | 1.22 | 618 |

**The platform's 5 ms and 16 cores are missed**, also without steal: 5.41 ms and 16.9 cores. In that pair, the worst log's p99 fell from 10.0 ms, the nodes took 0.5 cores more, and the readers' lag rose by 22 ms.
The archive's 6 ms is missed. `platform-32` and `platform-idle` meet their targets. [Where the time goes](handler-cost.md) has the stages of the two runs on A.

On B, `895760f5` refused 2,039,020 commits and `platform` 10,505,242. In both, refusals began in second 15, and the hot log was the worst. In `platform` they continued in every later second but one, also in seven seconds with a p50 of about 4 ms.
The refusals' reasons were not kept. With a readers' lag of 20-27 s, a guess is that the hot log was full because its verifier, which checkpoints it, had fallen behind.

`volume-bulk saturate`, on B without steal, imported 291 MB/s. The other logs had no refusal, a p50 of 3.02 ms, a p99 of 5.83 and a worst p99 of 6.85, against a target of 8.

### Faults under the platform load

The phases are as in the first series. No trial but the rolling restart had further epoch changes. On A, `node-faults --trials 5`:

| Fault | Role | Withheld cores | Slowest commit | Slowest in the second before | Drained | Detected | Reserved | Synchronized | Activated |
|---|---|---|---|---|---|---|---|---|---|
| `kill` | primary | 0.09 | 64.7 | 14.2 | 49.5 | 9.42, 9.63, 9.72 | 18.9, 22.6, 22.8 | 33.2, 39.9, 44.1 | 39.9, 45.7, 48.7 |
| `kill` | standby | 1.5 | 101 | 12.8 | 99.3 | 10.4, 11.1, 11.2 | 22.9, 25.4, 25.5 | 50.6, 53.8, 54.9 | 64.8, 67.6, 71.9 |
| `kill` | primary | 0.04 | 80.9 | 13.8 | 59.3 | 7.97, 9, 9.21 | 20.7, 31.8, 34.2 | 38.9, 51.9, 54.9 | 45.5, 55.8, 63.4 |
| `kill` | standby | 0.15 | 85.6 | 11.6 | 69.4 | 12.6, 13.8, 13.9 | 27.3, 42.8, 43 | 43.3, 52.5, 52.7 | 56.8, 60.9, 61.1 |
| `kill` | primary | 0.06 | 91.4 | 19.1 | 79.3 | 13.9, 14, 14.1 | 35.3, 37.4, 37.6 | 48.5, 52.3, 53.7 | 55.2, 57.2, 57.4 |
| `freeze` | primary | 0.46 | 140 | 8.56 | 139 | 44.9, 46.1, 46.2 | 63.5, 76.9, 81 | 78.5, 94, 96.8 | 85.2, 97.6, 102 |
| `freeze` | standby | 1.34 | 113 | 20.5 | 109 | 41, 46.2, 46.4 | 61.7, 63.7, 63.8 | 79.1, 83.4, 87.3 | 87.8, 90.2, 92.3 |
| `freeze` | primary | 0.37 | 128 | 20.8 | 139 | 47.6, 49.5, 49.7 | 56.5, 62.4, 75.4 | 77.2, 84.5, 87.9 | 84.3, 91.3, 93.7 |
| `freeze` | standby | 0.03 | 101 | 10.8 | 120 | 45.1, 45.5, 45.6 | 54.4, 56.8, 57 | 72.3, 73.3, 81.3 | 76.7, 80.1, 83.9 |
| `freeze` | primary | 0.06 | 134 | 24.7 | 149 | 43.3, 49.8, 50 | 54.3, 62, 62.7 | 72.5, 84.8, 86.5 | 79.5, 88.2, 90.5 |
| `stall` | primary | 0.05 | 96.4 | 8.56 | 220 | 172, 172, 172 | 187, 191, 191 | 208, 210, 211 | 215, 219, 221 |
| `stall` | standby | 0.04 | 102 | 17.7 | 259 | 164, 164, 164 | 175, 176, 177 | 198, 202, 205 | 204, 208, 213 |
| `stall` | primary | 0.06 | 134 | 10.5 | 209 | 115, 116, 116 | 128, 152, 163 | 144, 178, 198 | 156, 188, 203 |
| `stall` | standby | 0.03 | 106 | 16.6 | 239 | 127, 128, 128 | 139, 141, 152 | 166, 173, 181 | 172, 178, 187 |
| `stall` | primary | 0.03 | 133 | 14.5 | 299 | 190, 191, 191 | 200, 201, 203 | 220, 223, 225 | 226, 232, 235 |

**All three meet their targets in the worst of five trials:** 101 ms against 150, 140 against 250, and 134 against 150. The first freeze affected 188 logs, and the other trials 166 or 167.
[The plot](../docs/freeze-timeline.svg) shows that freeze. These are its slowest commits in ms, by arrival, in intervals of 10 ms. The first interval ends 91 ms before the signal.

    6,6,6,6,5,5,6,8,5,139,140,130,122,112,102,95,86,76,69,59,49,43,35,29,23,16,11,10,8,9,9,9,7,7,8,10,6,8,7,6,6,9,8,8,8,5,6,5,6,6

On B, `network-faults --trials 2`, `rack-loss --trials 2` and one rolling restart:

| Fault | Role | Withheld cores | Slowest commit | Slowest in the second before | Drained | Detected | Reserved | Synchronized | Activated |
|---|---|---|---|---|---|---|---|---|---|
| `partition` | primary | 13.3 | 843 | 123 | 2035 | 106, 131, 132 | 129, 155, 165 | 198, 260, 319 | 234, 279, 338 |
| `partition` | standby | 11.5 | 323 | 85.9 | 2009 | 68.5, 76.9, 77.1 | 91.8, 109, 114 | 135, 160, 161 | 147, 194, 194 |
| `partition-output` | primary | 0.17 | 146 | 25.4 | 169 | 56.4, 60.2, 60.5 | 77.4, 88.4, 89.1 | 90.7, 112, 112 | 97.1, 120, 122 |
| `partition-output` | standby | 13 | 1622 | Refused | 2039 | 158, 169, 978 | 238, 332, 986 | 282, 412, 1115 | 314, 442, 1127 |
| `partition-input` | primary | 9.07 | 268 | 87.4 | 2016 | 75.7, 77.4, 77.6 | 102, 124, 127 | 157, 210, 221 | 171, 222, 249 |
| `partition-input` | standby | 9.95 | 380 | 101 | 2019 | 73.9, 77.8, 77.9 | 114, 126, 128 | 145, 164, 288 | 155, 179, 294 |
| `peer-loss` | primary | 10 | 285 | 51.5 | 2018 | 83.4, 83.5, 83.6 | 120, 123, 123 | 146, 146, 146 | 159, 171, 171 |
| `peer-loss` | standby | 9.06 | 276 | 103 | 2034 | 144, 144, 144 | 181, 186, 186 | 217, 226, 254 | 232, 232, 260 |
| `rack-loss` | primary | 2.45 | 483 | 83.1 | 1034 | 47.4, 51.8, 58.6 | 326, 373, 380 | 343, 393, 426 | 369, 406, 436 |
| `rack-loss` | standby | 7 | 566 | 43.9 | 1801 | 48.7, 55.8, 56.8 | 399, 438, 458 | 431, 478, 510 | 463, 502, 531 |
| `rolling-restart` | all | 0.03 | 64.2 | 15.7 | 33930 |  |  |  |  |

**Every network fault with 9 or more withheld cores misses 250 ms.** The trial of 1,622 ms had 9,811 refusals, which began before its fault. The rack loss, with 664-666 logs, meets its 1 s.
**The rolling restart misses its 60 ms.** It took 2,831 epoch changes.

Because of that steal, C repeated `network-faults`, with one trial each. All meet 250 ms. No standby had a network fault on a quiet host.

| Fault | Role | Withheld cores | Slowest commit | Slowest in the second before | Drained | Detected | Reserved | Synchronized | Activated |
|---|---|---|---|---|---|---|---|---|---|
| `partition` | primary | 0.56 | 121 | 18.1 | 148 | 58.8, 61.5, 61.6 | 68.5, 70.1, 72 | 84.8, 96.8, 99 | 91.2, 100, 105 |
| `partition-output` | primary | 1.38 | 125 | 20.4 | 139 | 57.3, 58.5, 58.6 | 77.3, 81.1, 82.1 | 91, 99.5, 99.7 | 95.6, 110, 110 |
| `partition-input` | primary | 0.58 | 155 | 18.5 | 199 | 67.9, 85.4, 85.5 | 83, 99.5, 103 | 95.9, 113, 123 | 106, 121, 129 |
| `peer-loss` | primary | 0.08 | 90.7 | 12.5 | 158 | 56.8, 57, 57.1 | 66, 66.2, 66.3 | 80.5, 82.8, 82.9 | 85.7, 92.5, 92.6 |

### One log

On C, with at most 0.07 withheld cores. Only one of three planned rounds fitted. `00feb70` ran through its own `scripts/bench`.

| Case | System | Thousands/s | p50, ms | p99, ms | p99.9, ms | CPU s per million, both members |
|---|---|---|---|---|---|---|
| Saturation | 0.4 | 1000 | 33 | 177 | 243 | 4.2 |
|  | 0.5 | 2144 | 14.9 | Refused | Refused | 5.78 |
|  | PostgreSQL twice | 1927, 1925 | 435, 517 | Overloaded | Overloaded | 2.1, 2.1 |
| A million per second | 0.5 | 1000 | 1.49 | 2.34 | 3.67 | 13.2 |
|  | PostgreSQL | 1000 | 3.27 | 5.37 | 8.32 | 2.5 |
| 8 cores | 0.4 | 250 | 1.48 | 2.25 | 2.88 | 8.3 |
|  | 0.5 | 250 | 1.37 | 1.89 | 2.34 | 8.47 |
|  | PostgreSQL | 250 | 2.39 | 3.18 | 3.55 | 7.1 |

Saturation is 1.11 times PostgreSQL's (target 1.1), p99 at a million 0.44 times (0.6), and p99 on 8 cores 0.59 times (0.6). Two of these margins are about 1%, from one run. **The 6.5 CPU seconds are missed.**
**The saturated run refused 471,460 commits**, which the earlier series' runs did not. The reason was not kept.

| Fault | Role | Withheld cores | Slowest commit | Slowest in the second before | Drained | Detected | Reserved | Synchronized | Activated |
|---|---|---|---|---|---|---|---|---|---|
| `kill` | primary | 0 | 19.6 | 2.96 | 0 | 5.22 | 9.32 | 11.6 | 14.2 |
| `kill` | standby | 0 | 19 | 2.57 | 0 | 5.26 | 8.66 | 14 | 16.9 |
| `freeze` | primary | 0 | 62.8 | 2.65 | 60.8 | 45.9 | 49.3 | 51.4 | 53.7 |
| `freeze` | standby | 0 | 59.7 | 2.81 | 64.8 | 45.4 | 49.1 | 54.3 | 56.9 |
| `stall` | primary | 0 | 43.7 | 3.09 | 102 | 82.2 | 85.8 | 91 | 93.3 |
| `stall` | standby | 0 | 37.4 | 2.85 | 86.7 | 78.3 | 81.5 | 86 | 88.8 |

These meet their 50, 100 and 60 ms, in two trials instead of five.

### Not run

The time did not allow the import that fills its log, or these cases of one log: the tournament, bursts, large commits, 64 and 10,000 connections, the bandwidth, the catch-up, network faults, the rack loss and the rolling restart.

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
