# Scale-out on separate machines

Each log had three 4-core virtual servers and one load machine, with TLS, real disks, a 4 GB budget and its own three-member etcd, at commit `2acf0dc`.
Each load machine ran `rwal bench --rate 40000 --duration 10s`. Rounds with one log and with eight simultaneous logs alternated. Every run passed its verification.

| Round | 1 log, confirmed/s | p99 | 8 logs, confirmed/s | Not confirmed | p99 of the median and the worst log |
|---|---|---|---|---|---|
| 1 | 39,159 | 250 ms | 314,878 | 0.7% | 38 ms, infinite |
| 2 | 40,001 | 28 ms | 319,096 | 0 | 39 ms, 1,619 ms |
| 3 | 39,791 | 283 ms | 308,825 | 2.2% | 34 ms, infinite |

The mean total is 99% of eight times the mean of one log. The offered rate is fixed, so this does not measure capacity. The median latency was mostly 7-27 ms:
the tunnelled network had a round trip of 2 ms when idle and 15-25 ms on a busy connection, and speeds varied between machines. In each round one log had a median above 120 ms.

A first series of 20 s runs was replaced because its rounds drifted apart and overlapped. Its totals were 319,503, 310,123 and 319,223/s, against 37,299, 37,422 and 40,005/s for one log.
