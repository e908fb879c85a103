# Scale-out on separate machines

Each log had three 4-core virtual servers and one load machine, with TLS, real disks and a 4 GB budget. Each load machine ran
`rwal bench --rate 40000`. Rounds with one log and with eight simultaneous logs alternated. Every run passed its verification.

## One etcd cluster for all logs

At `f761a6d`, with three etcd members on their own 2-core machines. Each round took 20 s on new logs, and the single log was a different one in each round.

| Round | 1 log, confirmed/s | p99 | 8 logs, confirmed/s | Not confirmed | p99 of the median and the worst log |
|---|---|---|---|---|---|
| 1 | 39,967 | 33 ms | 319,834 | 0 | 27 ms, 931 ms |
| 2 | 39,704 | 2,282 ms | 319,953 | 0.002% | 39 ms, 1,032 ms |
| 3 | 39,910 | 62 ms | 311,260 | 2.3% | 27 ms, infinite |

The mean total is 99.4% of eight times the mean of one log, and the worst is 97.6%. In round 3, one log confirmed only 31,460/s; it was also the single log of round 2.
The likely limit is the network. A log needs over 31 MB/s on each link. Afterwards, plain TCP from each server to its two peers carried 29-228 MB/s on each link,
and 35 and 38 MB/s between two servers of that log. No epoch changed.

A first series reused the logs, and was replaced: `rwal bench` reads the retained log before it starts, so the eight loads began up to 18 s apart. Its totals were
319,610, 316,774 and 319,693/s, against 38,643, 39,982 and 39,940/s for one log. In 170 s of that series etcd served 9 reads and 2 writes. The writes were its only epoch change.

### Repeated at `68d4f88`

The setup was the same. Each load began after all nodes had prewritten their budgets, and the eight loads began within 0.5 s. This was the only series.

| Round | 1 log, confirmed/s | p99 | 8 logs, confirmed/s | Not confirmed | p99 of the median and the worst log |
|---|---|---|---|---|---|
| 1 | 39,929 | 133 ms | 307,174 | 3.4% | 42 ms, infinite |
| 2 | 39,930 | 32 ms | 319,705 | 0 | 29 ms, 96 ms |
| 3 | 39,975 | 31 ms | 319,797 | 0 | 27 ms, 447 ms |

The mean total is 98.7% of eight times the mean of one log, and the worst is 96.1%. The same log was the worst in each round. In round 1 it confirmed 27,163/s and
refused 220,806 commits as `overloaded`; as the single log of round 3 it refused none. The network is again the likely limit: afterwards, plain TCP carried 24 MB/s from its load machine
to its primary, and 43-220 MB/s on its other links, measured once. No epoch changed under load. Twice, a member was replaced for a slow disk before the load began.

## One etcd cluster for each log

At `2acf0dc`, before the rewrite of the transport, with an etcd member on each server and rounds of 10 s.

| Round | 1 log, confirmed/s | p99 | 8 logs, confirmed/s | Not confirmed | p99 of the median and the worst log |
|---|---|---|---|---|---|
| 1 | 39,159 | 250 ms | 314,878 | 0.7% | 38 ms, infinite |
| 2 | 40,001 | 28 ms | 319,096 | 0 | 39 ms, 1,619 ms |
| 3 | 39,791 | 283 ms | 308,825 | 2.2% | 34 ms, infinite |

The mean total is 99% of eight times the mean of one log. The offered rate is fixed, so this does not measure capacity. The median latency was mostly 7-27 ms:
the tunnelled network had a round trip of 2 ms when idle and 15-25 ms on a busy connection, and speeds varied between machines. In each round one log had a median above 120 ms.

A first series of 20 s runs was replaced because its rounds drifted apart and overlapped. Its totals were 319,503, 310,123 and 319,223/s, against 37,299, 37,422 and 40,005/s for one log.

## What limits 1,000 logs

This is a calculation. Logs share only etcd, the network and the archive. A node that has a primary sends nothing to etcd: there is no lease, watch or poll.

| Resource | Demand of 1,000 logs | Limit |
|---|---|---|
| Network between racks | Two copies of 31 MB/s for each log at 40,000/s: 500 Gbit/s, or 3.1 Tbit/s at 250,000/s | The first limit under load. Three racks with 100 Gbit/s each carry 600 logs, or 96 at the peak. |
| Archive | 31 GB/s, in 1,900 objects of 16 MiB per second | The store's bandwidth |
| etcd, steady state | 1,000 keys under 1 kB, and 3,000-9,000 idle connections | None |
| etcd, loss of one of three racks | 667 logs lose a member, and each makes two writes: 1,333 | The first limit on availability. A gap under 1 s leaves 0.75 s after `failure_timeout`, which takes 1,800 writes/s. If etcd also elects a leader, as little as 0.5 s remains: 2,700 writes/s. |
| Memory of a machine with several nodes | About 310 MiB for each idle node, and up to 1 GiB | 64 busy nodes in 64 GiB |

A node repeats an unanswered etcd request after 50 ms, and about ten times within 0.5 s, so a saturated etcd receives several times those writes.
Giving each group of logs its own etcd cluster removes that limit, and changes only `etcd.endpoints`.

## A run of 30 minutes

At `f761a6d`, `rwal dev` and `rwal bench` shared one 8-core virtual machine, on the reference profile. Each minute had 40 s at 40,000/s and 20 s at 250,000/s,
with `--churn-rate 100`. All 197,755,805 commits in the log were verified, and no epoch changed. The last two columns are maxima of the primary, standby and spare.

| Minutes | p99 of each minute, ms | Resident MiB | Descriptors |
|---|---|---|---|
| 1-5 | infinite, 6.3, 6.4, 5.9, 6.5 | 333, 312, 310 | 168, 101, 102 |
| 6-10 | 5.6, 5.4, 5.5, 6.1, 6.4 | 333, 312, 310 | 169, 100, 102 |
| 11-15 | 6.8, 10.1, 10.2, 7.3, 6.1 | 333, 312, 310 | 169, 100, 102 |
| 16-20 | 6.5, 6.3, 6.3, 6.2, 9.7 | 333, 312, 310 | 168, 100, 102 |
| 21-25 | 7.7, 7.3, 7.0, 6.7, 5.5 | 333, 312, 310 | 168, 100, 102 |
| 26-30 | 8.0, 16.0, 11.5, 8.2, 10.9 | 333, 316, 310 | 169, 100, 102 |

Memory and descriptors do not drift. p99 is higher in the last five minutes, but each minute above 9 ms, except the first, had 2.8-12.7% of CPU steal, against under 1% in minutes 2-10.
Around minute 27 the machine also received 300 MB of files.

The first burst refused 412,679 commits as `overloaded`, because the load began before the members had prewritten their budgets. Under load they prewrote in steps of
512 KiB. At `5e5454d`, two short runs that began at once fell to about 173,000/s, and two that waited for `ready` refused nothing. The steps [now grow](prewriting.md).

At `1c9a2c0` the run was repeated on two 8-core virtual machines, after `ready`. Each confirmed and verified all 198,168,531 commits, with no epoch change.

| Profile | Minutes | p99 of each minute, ms | CPU steal of each minute, % | Resident MiB | Descriptors |
|---|---|---|---|---|---|
| Reference | 1-5 | 4.9, 5.0, 4.8, 5.2, 4.9 | 1.3, 0.6, 0.1, 0.3, 0.1 | 311, 311, 311 | 171, 102, 103 |
| | 6-10 | 5.0, 4.6, 4.9, 3.5, 6.2 | 0.2, 0.1, 0.1, 0.1, 0.7 | 311, 311, 311 | 171, 102, 103 |
| | 11-15 | 9.5, 5.5, 6.9, 7.4, 8.5 | 3.2, 0.9, 1.2, 1.7, 3.1 | 311, 311, 311 | 171, 102, 104 |
| | 16-20 | 6.0, 6.0, 6.1, 3.3, 3.2 | 1.7, 0.6, 1.1, 0.0, 0.0 | 311, 311, 311 | 171, 102, 103 |
| | 21-25 | 4.5, 4.5, 5.6, 5.3, 5.9 | 0.0, 0.1, 0.2, 0.3, 0.5 | 311, 311, 311 | 170, 102, 103 |
| | 26-30 | 4.7, 6.8, 8.8, 7.0, 8.0 | 0.2, 0.6, 3.3, 2.3, 0.5 | 317, 311, 311 | 171, 102, 104 |
| Real disk | 1-5 | 9.2, 9.7, 10.7, 10.4, 10.4 | 0.4, 0.3, 0.2, 0.5, 0.5 | 310, 310, 310 | 171, 102, 103 |
| | 6-10 | 8.2, 7.8, 8.8, 8.9, 10.2 | 0.1, 0.0, 0.0, 0.4, 0.3 | 310, 310, 310 | 171, 102, 103 |
| | 11-15 | 8.0, 6.1, 7.0, 6.3, 6.5 | 0.1, 0.0, 0.1, 0.0, 0.1 | 310, 310, 310 | 171, 103, 103 |
| | 16-20 | 7.6, 7.1, 7.1, 7.1, 8.2 | 0.2, 0.3, 0.5, 0.1, 0.2 | 310, 310, 310 | 171, 102, 103 |
| | 21-25 | 8.9, 12.9, 6.9, 7.8, 7.7 | 2.0, 0.3, 0.3, 0.3, 0.2 | 312, 310, 326 | 171, 102, 103 |
| | 26-30 | 7.3, 8.5, 6.6, 8.0, 9.0 | 0.3, 0.7, 0.2, 0.3, 0.7 | 312, 310, 326 | 171, 103, 104 |

Descriptors do not drift, and memory rose by at most 16 MiB. On the real disk, p99 ends lower than it began. On the reference profile it is again higher in the last five minutes,
with more steal. Its minutes with at most 0.3% of steal had 3.5-5.2 ms in the first half, and 3.2-5.6 ms in the second. Steal does not explain the 8.0 ms of minute 30.
