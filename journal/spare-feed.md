# Who feeds the spare

## Problem

The primary of 0.2 sends every byte twice. On separate machines it refused commits at 250,000/s, which PostgreSQL sustained.

## Design

| Option | Verdict |
|---|---|
| The spare follows the standby instead of the primary | Not built. The primary needs its space reports, and each change of the sender would be a handshake. |
| The spare follows both, and skips duplicates | Kept. Only the primary's stream matches and reseeds, so the safety rules are unchanged. |

The simulator checks that a relay sends only committed batches. With that limit removed, 8 of 10 seeds fail. The models in `spec/` are unchanged.

| Wrong guess | What happened | Change |
|---|---|---|
| The stream tells the standby what is committed soon enough. | On a slow link that news waited behind batches. The spare fell behind, and could replace nobody. | The standby also takes the commit position of the primary's heartbeat. |
| A probe can be judged after 250 ms. | The slowest acknowledgment arrived after the decision, and the wrong member left. | The probe waits as long again as it withheld. |
| A throttled spare keeps a useful share. | With large batches it still filled the link. | The primary withholds all batches for a period. |
| The primary should take over a slow relay. | At 250,000/s each takeover put 10-16 MB on the primary's full link. | It does so only while its own link has no queue. Two of three later runs with Reno still had takeovers. |

## The network

[A later investigation](separate-machines.md) found the limit of these links.

8-core virtual machines, shared with other load. Plain TCP in MB/s, single runs of 0.8-1.5 s:

| Case | 1 connection | 2 | 4 | 8 |
|---|---|---|---|---|
| One pair | 186-223 | 211-385 | 325-408 | 322-364 |
| A ring of three, all sending | 190-198 | 187-327 | 259-344 | 243-283 |
| To or from the fourth machine | 58-140 | 217 | 112-216 | 212 |

Cubic gave 213-233, BBR 213, and a send buffer of 32 MiB 222, so none of them is the limit. Two connections give either one or two times
the rate of one, which suggests a hash over two paths. `TCP_NOTSENT_LOWAT` was not measured.

## Results

TLS, flush-only, `--writers 64 --connections 2`, runs of 8 s. The fourth machine cannot carry the load, so the spare shared the client's.
Each figure is the p99 of one run in ms. PostgreSQL has no TLS and no spare.

| Commits/s | 0.2 | Relay, one connection | Relay, always four | PostgreSQL |
|---|---|---|---|---|
| 100,000 | 10.1 | 9.4, 13.0 | 11.2 | 12.5 |
| 170,000 | 37.2 | 16.1 | | 20.0 |
| 250,000 | Refusals | 251, 455, refusals | 392, 843, refusals, no report | 372, 82, 101, 238 |
| 250,000, 8 client connections | | 426, refusals twice | 155, 149, refusals | |

250,000/s is the limit of these links, and the target is missed. Some of these runs had a trial switchover. At 100,000/s the relay raised the
reader's median lag from 2.6 to 4.4 ms, which is one more hop. Eight connections gave 508 ms and refusals.

A later series opened the connections on demand, as now. rwal refused commits or gave no report in all three runs with Reno. Cubic and BBR each refused in two, and had about 1 s
in the third. PostgreSQL gave no report twice, and 277 ms once, so that series decides nothing. Three runs had gaps near 230 ms, which suggests retransmission timeouts.

## Several connections

They are kept for the catch-up. At 80,000/s the spare's port was blocked for 10 s, and the primary was killed 3 s later.

| Build | Gap, ms | Refused |
|---|---|---|
| 0.2 | 1467 | 0 |
| Relay, one connection | 1835 | 0 |
| Relay, always four | 529 | 0 |

An alternating series with connections on demand:

| Build | Gaps, ms | Refused |
|---|---|---|
| Now | 58, 793, 790 | 0 |
| 0.2 | 1879, 605 | 31,861 in the first run |

## A relay behind its spare

A test that stalls all disks under overload failed in about one of 50 runs: the benchmark's reader stayed at one lsn of one log. The primary had fed the spare while the standby's disk was stalled, so the relay was
a few batches behind the spare's end. A trim then passed the relay's position. The relay repeated its read after `failure_timeout`, 10 s in that test, and the primary saw no need for a reseed, since the spare had those batches.
A relay now continues from the acknowledged end if that is ahead of it.
