# Measurements of release 0.3

## Fault targets, and the comparison with 0.1

Five 8-core virtual machines ran `benchmarks/run` on prefaulted tmpfs. The noise control, `minimal` at 250,000/s, had a p99 of 5.20 ms on
machine A, 5.11 on B, 1.52 on C, 7.04 on D and 3.29 on E. Times are in ms, and a pair is the median and the worst trial.
The options were `--tls --writers 64 --connections 2 --trials 5`.

| Case | Commit | Machine | Result | Target | Met |
|---|---|---|---|---|---|
| `random-conditions`, 15 trials, beside 32 idle logs | 4a932ad | B | 9 could fail over, within 81 | 1,000 | Yes |
| `healthy-flag`, 90 s | 3aa8dce | A | 100% | 99% | Yes |
| `network-delay` | 4a932ad | B | No epoch change | None | Yes |
| `network-limit` | 4a932ad | C | Four epoch changes, of which two or three are switchovers | Three switchovers | Yes |
| `host-names` | 3aa8dce | A | First nameserver 28/30, all 31/33, the primary's name 30/31 | Numeric, 27/31 | Yes |
| `second-failure`, primary | 3aa8dce | A | 1,290/1,346, nothing refused | 2,000 | Yes |
| `second-failure`, standby | 3aa8dce | A | 1,272/1,315, 1,487 refused | None | |
| `link-delay` | 4a932ad | B | Primary 1,098/1,194, standby 1,105/1,147 | 2,000 | Yes |
| `link-loss` | 4a932ad | C | Primary 1,250/4,177, standby 981/1,121 | 2,000 | No |
| `link-limit` | 4a932ad | C | Primary 1,520/1,756, standby 1,091/1,231 | 2,000 | Yes |
| `idle-logs` | 3aa8dce | A | 42 revisions | 0 | No |
| `idle-logs` without TLS | 4a932ad | B | No revision; etcd used 35% of a core | 0 | Yes |
| `test_authority_is_replaced_by_an_intermediate_under_load` | 3aa8dce | A | Five of five pass | All | Yes |
| `engine-lagging-follower` | 3aa8dce | A | 15.9/17.3, always the current follower | 100 | Yes |
| `engine-other-writer`, five runs, % | 3aa8dce | A | 81.5/78.3, 84.4/82.5, 83.1/82.5, 81.3/63.4, 58.2/49.8 | 50 | 14 of 15 pairs |

- `link-*` refused nothing. The median `p99_ratio` was 1.17-1.35, and the worst was 102, for the primary with packet loss.
- In the last run of `engine-other-writer`, the rate without the other writer had also fallen, from 1,050 to 266-409/s.
- `network-delay` refused 402,524 of 24 million commits. The cause is unknown.
- Its first run was invalid: two packet relays exited on a packet above the link's MTU, which ended the delay. 635f482 fixes that, and B ran with the fix.
- A run of `network-limit` at 3aa8dce, with twice the send limit, was stopped after 7.5 minutes. It had made three switchovers and five standby replacements.
- `idle-logs` needs 24 GiB, and first failed on a tmpfs of 16 GiB. Half of the logs were then put on the disk.
- With TLS its 96 nodes saturated the machine, and etcd used 121% of a core. Heartbeats were late, and epochs changed. The threads `rwal-etcd-check` and
  `rwal-etcd-probe` had 55% of the samples, led by `connect`. `EtcdTransport` repeats a request after 50 ms on a new connection and closes the slower
  ones, so a slow etcd gets more handshakes. A longer interval for background checks is the untested remedy.

`tls-failover tls-switchover --set=log_budget=1GB` at 3aa8dce on A refused nothing, and each status was right:

| Run | Gap alone | Gap with 10,000 connections | Ratio (target 2) | Reconnection, s | Handshake CPU, s |
|---|---|---|---|---|---|
| 1 | 27.3 | 43.0 | 1.58 | 20.2 | 92.6 |
| 2 | 45.5 | 54.7 | 1.20 | 20.4 | 93.7 |
| 3 | 24.7 | 37.7 | 1.53 | 16.0 | 75.8 |

The reconnection takes 1.7 times the handshakes' CPU time over 8 cores, against a target of 2.

Release 0.1 (b4ac774) alternated with 3aa8dce for the gaps (D, three trials a run), and with 4a932ad otherwise (E), without TLS. Each ran its own
scripts. The waiting threads used today's `run-clients`, built against each release (C; the first two runs had the client of 3aa8dce).

| Figure | Runs of 0.1 | Runs of 0.3 | Within 20% |
|---|---|---|---|
| `kill-primary` | 32/38, 22/30, 22/31 | 34/35, 22/26, 24/24 | Yes |
| `kill-standby` | 30/32, 24/31, 23/25 | 30/35, 20/24, 20/22 | Yes |
| `pause-primary` | 249/288, 241/245, 217/245 | 264/265, 250/259, 237/239 | Yes |
| `pause-standby` | 259/288, 260/267, 271/292 | 258/303, 269/273, 276/300 | Yes |
| `stall-primary` | 296/307, 290/312, 294/330 | 289/306, 294/311, 295/304 | Yes |
| `stall-standby` | 297/303, 286/331, 305/307 | 298/307, 309/312, 295/302 | Yes |
| `switchover` | 8.7/8.7, 9.2/15, 6.5/7.4 | 10/11.2, 10.4/11.8, 6.8/11 | Yes |
| `term-primary` | 16/19, 8.0/8.5 | 16/20, 9.7/9.8 | Yes |
| `term-standby` | 8.3/12, 4.5/8.0 | 8.0/10, 6.0/6.9 | Yes |
| `isolate-primary` | 235/252, 258/282 | 227/235, 259/267 | Yes |
| `isolate-standby` | 273/277 | 308/313 | Yes |
| `reconnect` | 241/273, 250/300 | inf, inf | No |
| Likewise, refused | 122,047, 140,743 | 2,928,120, 2,520,774 | No |
| 10,000 connections at 250,000/s for 15 s, refused | 0, 0, 0 | 97,213, 130,816, 90,075 | No |
| Likewise, p50 | 57, 41, 43 | 67, 62, 57 | No |
| Likewise, p99 | 168, 125, 180 | inf, inf, inf | No |
| Likewise, the reader's p99 lag | 2.5, 2.1, 2.4 | 11.9, 8.6, 9.8 | No |
| `replay`, thousands/s | 2,722, 2,892, 2,747 | 2,695, 2,806, 2,910 | Yes |
| Commit p50 of the load before that replay | 2.16, 2.31, 2.11 | 4.15, 3.60, 3.69 | No |
| `restart` | 819, 935, 706 | 800, 811, 710 | Yes |
| `idle` primary, % of a core | 2.0, 2.0, 1.4 | 2.8, 2.9, 2.4 | No |
| `idle` standby, % of a core | 1.6, 1.6, 1.2 | 2.5, 2.8, 2.3 | No |
| 1 waiting thread, p50 | 1.19, 1.14, 1.12, 1.07 | 1.11, 1.03, 1.11, 1.27 | Yes |
| Likewise, p99 | 2.25, 1.81, 1.84, 1.68 | 1.80, 1.48, 2.04, 3.61 | Yes |
| 16 threads on one writer, p50 | 1.23, 1.11, 1.11, 1.13 | 1.25, 1.10, 1.24, 1.29 | Yes |
| Likewise, p99 | 2.81, 1.72, 1.60, 1.92 | 2.34, 1.67, 2.24, 2.76 | No (26%) |
| 16 threads and writers, p99 | 3.91, 2.15, 1.70, 1.88 | 1.97, 1.89, 2.17, 2.36 | Yes |
| 256 threads on one writer, p50 | 5.62, 5.06, 4.85, 5.16 | 4.51, 4.37, 3.72, 3.85 | Yes |
| Likewise, p99 | 9.49, 7.13, 7.70, 7.33 | 7.42, 6.97, 7.16, 6.14 | Yes |
| 256 threads and writers, p99 | 13.5, 11.5, 13.2, 11.1 | 9.10, 9.19, 9.77, 9.02 | Yes |

In `reconnect`, `inf` means that nothing was confirmed in the trial's last interval. 4a932ad on C did the same, with 2,577,482 refused.
No miss in this table was profiled. The last column compares medians. Further runs on E:

- At 3aa8dce, 10,000 connections had 118,741 commits refused as `overloaded` (0.1: none), and `replay` had 2,482 (0.1: 2,949).
- With `network_threads=4`, runs of 10 s had 91,969 and 63,847 refused, and one of 15 s on C had 353,701.
- At 100,000/s, 10,000 connections had a p50 of 6.2 and a p99 of 22 (0.1: 2.5 and 13).
- With a nearly full tmpfs, 10,000 connections had 144,599 refused (0.1: none).
- The p99 of 1, 16 and 256 threads on one writer was 4.68, 8.80 and 9.64, and then 2.73, 4.54 and 9.41 (0.1: 3.77, 5.95 and 11.8).

## Further runs

- `idle-logs` with TLS at 650f588 had no revision in 480 s on another machine, so the saturation does not always occur. A longer repeat interval for
  background checks was built, and left out because the unchanged commit did not fail beside it.
- `reconnect` with TLS, one trial each on three machines: 650f588 refused 703,275; with the handler limited to 4 connections 668,315; release 0.2 512,398. None recovered within the trial.

These are single runs at a9d0fb5 on the 32-core machine. The host withheld 8 s of CPU time in the first group, 36 s in the second and 57 s in the third.

| Group | Case | Result |
|---|---|---|
| 1 | 8 cores, 5 s: p99 of `minimal`, PostgreSQL, rwal, and rwal with an archive | 1.64, 3.45, 2.82 and 3.00, 3.25 ms |
| 1 | `tournament` on 8 cores | p99 4.26 ms |
| 2 | `deployed-tournament` | p99 7.41 ms |
| 3 | `saturation`, flush-only | 1.83 million/s with refusals, against PostgreSQL's 1.80; earlier 2.09 against 1.79 |
| 3 | `tls-failover`: gap alone, and beside 10,000 connections | 32 and 59 ms |
| 4 | `archive-tournament`, compressible: p99 without and with the archive | 2.74 and 2.97 ms |
| 5 | `replay-latency`: p99 alone, and with the archive and readers | 5.34 and 4.88 ms |

Group 1 is the only measurement with the stage metrics. It is slower than the three series, and one run cannot separate their cost from the host's.
The p99 of 5 ms in all replay cases is unexplained; they run `rwal status` ten times a second.

Shortly before 3aa8dce, a reader that was 3 GB behind took 7.6 s, and a wiped spare 15.3 s. 1,000 readers caused no refusal and no epoch change. In overload,
81% of the disks' limit was confirmed with a timeout of 20 ms, and 92-93% with 3 s.
