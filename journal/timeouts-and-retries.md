# Timeouts and retries

A cluster must carry its load again after a disturbance, on the same resources. Each timeout and retry was checked, by reading the code, against three rules:

1. The timeout of a transfer measures the absence of progress, and a retry keeps finished work. Commit timeouts and the handover deadline stay absolute.
2. Retries back off with jitter, and an attempt that is progressing is not replaced.
3. A diagnosis measures the part that it blames, and a change of role backs off if it did not help.

*Periodic* means one small request at a time from one node or command, at a rate that a failure does not raise. T is `failure_timeout`.
A second pass searched the source for named durations, sleeps and uses of T. Intervals that only sample, coalesce or limit log lines are left out.

## Node

| Timeout or retry | Value | Finding |
|---|---|---|
| Silence of a peer | T | Detects a failure. Heartbeats do not share a connection with the stream. |
| Pending flush | T to 32 T | Had no backoff. Fixed: four times longer after each replacement that did not help. The first maximum, 1,024 T, allowed 256 s without a commit. |
| Slow disk | 1 s to 1,024 s | Included the loop's delay, and had no backoff. [Both fixed](client-shares.md). |
| Slow link | Trials after 20, 100, 500 and 2,500 s | Conforms |
| No standby acknowledges | 4 T to 32 T | Restarts with each commit. Had no backoff. Fixed, with a low maximum, because nothing is confirmed meanwhile. |
| Probe of a spare's link | Every 6 s at most | Periodic |
| Relay to a spare | T | Counts whole batches, so a slow link can look stalled. The primary then feeds the spare, and nothing is discarded. |
| Return to the relay, or to feeding a spare | 6 s to 48 s | Conforms |
| Takeover by a later candidate | T for each earlier one, and 2 T more if a peer reaches the primary | Orders the candidates |
| Handover | 5 s | Absolute by design |
| Step of an epoch change | 2 T to 32 T | Restarts on progress; attempts back off with jitter |
| Replication stream | 2 T to 32 T | The follower keeps its batches. Counted a pending handshake, the primary's own pause, and only whole messages. All fixed. |
| Failed read for a follower, reseed | T | Periodic |
| Repair from a peer | 8 T | A late reply is still accepted |
| Repair from the archive | 8 T | Replaced a running read, so a slow archive never repaired. Fixed. |
| Commit in the intake | The commit's timeout | Absolute by design |
| Full file system | 500 ms | Periodic |
| etcd request | 3 s | Hedged at growing intervals; earlier attempts stay open |
| etcd request after a timeout | | Reused the token that had caused it. Fixed. |
| Denied authentication | 3 s | Periodic |
| Check of the record, of a member, of the archive's mark | 1 s to 10 s | Periodic |
| etcd at the start of a node | 50 ms | Periodic |
| First read of the archive's mark | 2 s | The node starts without it, and keeps reading |
| Name lookup | The next nameserver after 100 ms; refreshed each second | Earlier queries stay open, and the last addresses stay in use |
| Failed `accept` | 50 ms | Periodic |
| Reload of certificates | 1 s | Periodic |
| Lease | `lease_timeout` | Restarts after an epoch change and after the primary's own pause |
| Reconnection of engine instances to a new primary | 1 s | Delays only answers about them |
| Metrics connection | 5 s | Absolute; a scrape is small, and the next one is independent |

The backoff for a disk was first the delay of its proposal. A pending proposal hides those of a lower priority, so for up to 17 minutes the primary
ignored switchovers, its own shutdown and a standby that did not acknowledge. The proposal now starts only when the backoff has ended.

## Archive

[S3 retries](s3-retries.md) and [the pipeline](archive-pipeline.md) have the measurements.

| Timeout or retry | Value | Finding |
|---|---|---|
| S3 connection | 5 s | Included the name lookup. Fixed. |
| S3 attempt without a byte | 30 s | Conforms |
| Second attempt beside a stalled one | Twice the p90 of recent idle times | The first attempt stays open |
| Failed S3 attempt | From 10 ms, with jitter; 10 attempts or 20 s | A download resumes, and each new byte restarts both limits. An upload repeats one object. |
| Failed upload or verification | T to 8 T, with jitter | Finished objects are kept |
| Key that holds other bytes | 16 keys | Bounded |
| Change of the uploader or verifier | 3 to 12 times `archive_interval` | Restarts on progress |
| Failed copy of an inherited history | T or `archive_interval` | Periodic; resumes at its last object |

## Handshakes and connections between nodes

[Recovery with many handshakes](handshakes.md) has the measurements.

| Timeout or retry | Value | Finding |
|---|---|---|
| Setup of a connection | 10 s | Covered all steps. Fixed: TCP, the wait in the node's queue and TLS each get 10 s. |
| TCP attempt to one address | Doubles | Replaced only while the host does not answer, which costs it nothing |
| Order of a node's handshakes | | Followed readiness, so all advanced and none finished. Fixed: started ones first, then by source address. |
| A client's handshakes with one node | 24 at a time | Had no limit, and the receive timeout replaced waiting ones. Both fixed. |
| Connections to a lost peer whose host is silent | 2 T | Periodic: an unanswered SYN costs no handshake. The interval bounds the gap after a partition. |
| Connections to a lost peer whose host acknowledges | 16 T to 32 T, with jitter | Was 2 T, which replaced pending handshakes and working connections. Fixed. |
| Refused or closed connection to a peer | Up to 2 T or 1 s, with jitter | Was retried at each tick. Fixed. A hello from the peer ends the wait. |
| Closed stream of a connected peer | The next tick | Periodic. Only the stream's timeout or a protocol error closes it. |

## Client

| Timeout or retry | Value | Finding |
|---|---|---|
| Commit, request | The caller's timeout | Absolute by design |
| Reconnection | Exponential, with jitter | Conforms |
| Receive timeout of writers, requests and the topology | 1 s to 4 s | Counted whole messages. Fixed: any received byte restarts it, even unread, and so does a backlog that is being sent. Still replaces the connection to a primary that needs longer to answer. |
| Receive timeout of a reader | 300 ms to 1.2 s | A message of 512 KiB takes 420 ms at 10 Mbit/s. Fixed: any byte restarts it, and it grows with the time spent on the message. |
| `read_commits`, and iteration in Python | The caller's timeout | Can expire during a message, which the next call still returns |
| Avoidance of a node that failed a reader | 5 s | Also applied to a healthy standby. Fixed. |
| Change of a reader's node | On a topology change | Discarded a partial message. Fixed. |
| Probe of the topology or of an engine's watch | 500 ms | Periodic |
| Watch that the primary rejects | 5 s | Periodic |
| Lease request | An eighth of `lease_timeout` | Periodic. Its receive timeout is 1 s longer than the lease. |
| Failed step of an engine host | 50 ms | Periodic |
| Failed resolution of an engine call's commit | 5 ms | No backoff: one small request at a time for each such call, until its timeout |
| Refused open of a writer | 10 ms | Had no backoff. Fixed. |
| Open after commits were refused as `overloaded` | At once | Fixed: the rate of each connection is bounded. |
| First open of an anonymous writer at the limit | The caller's timeout | Fixed: it returns at the first refusal. |

## Commands

| Timeout or retry | Value | Finding |
|---|---|---|
| `read` | `--timeout` | Expired during a message. Fixed: it continues while bytes arrive, and requests only its range. |
| Administrative commands | `--timeout` | Absolute, as requests are |
| `append` without a connection | 1 s | Periodic |
| `read --follow` after `unavailable` | `--timeout` | Keeps its reader |
| `switchover` polls | 10 ms | Periodic |
| `status --watch` | 1 s | Periodic |
| `archive expire` polls | 100 ms | Periodic |
| Probe of a node in `recover` and `restore` | 2 s | No transfer |
| Status in `bench` | 1 s | No transfer |
| Start of `dev` | 120 s, and 20 s for its segments | Local |

Sent bytes count only while the kernel has a backlog. Counting all of them was rejected: the kernel of a paused primary acknowledges a steady writer's
commits until its buffer is full, and a proxy may do so without end.

In one run of `benchmarks/run slow-read`, the records used 86% of a link of 10 Mbit/s and 91% of one of 1 Mbit/s. The traffic was 1.1 times their size.
