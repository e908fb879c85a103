# Requests to etcd

## Problem

An epoch change makes two compare-and-swaps while commits wait. The machine that failed may also have held an
etcd member, or etcd's leader. A silent member never answers, and a write that a follower forwarded to a lost
leader is dropped without a reply. A slow but healthy etcd must still succeed.

## Options

| Option | Consequence |
|---|---|
| One endpoint at a time, short timeout (not built) | Never succeeds against an etcd that is slower than the timeout. |
| One endpoint at a time, long timeout (not built) | A silent member adds the whole timeout to the failover. |
| Hedged requests (chosen) | After 50 ms, or a quarter of the elapsed time if that is longer, the request also goes to the next endpoint. Earlier attempts stay open. |

With hedging, the first response can come from a duplicate whose comparison failed because the original
succeeded. Comparing records cannot detect that, since two candidates reserve an epoch with identical records.
Each write therefore stores a random `write_id`, and a swap has succeeded if the stored `write_id` is its own.

## Measurements

Three etcd 3.4.23 members on loopback and tmpfs, with `--heartbeat-interval=25 --election-timeout=250
--pre-vote`, on a shared 8-core machine at a load average near 4. The paused member was the first endpoint.

| Case | Time of one swap |
|---|---|
| Kept-alive connection to the leader, median of 100, 10 runs | 1.2-1.7 ms |
| The same to a follower, 5 runs | 1.8-2.1 ms |
| That follower paused just before the call, 5 runs | 53-54 ms |
| The leader paused just before the call, 10 runs | 254-499 ms, median 399 ms |

The last row is etcd's election. In a failover it runs concurrently with `failure_timeout`.
