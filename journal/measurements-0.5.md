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
