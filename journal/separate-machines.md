# What limits a log on separate machines

## Problem

With the [relay](spare-feed.md) and four connections, rwal still refused commits at 250,000/s. The link's limit was only a guess.
All runs below had TLS, flush-only disks and the verifying reader. Each figure is the p99 of one run in ms, and variants alternated.

## The links

Four 8-core virtual machines, whose traffic passes through tunnels in user space. Their hosts withheld up to three cores. Plain TCP, in two series:

| Pair | Round trip, ms | One connection, MB/s | Eight connections, MB/s |
|---|---|---|---|
| A and B | 2-5 | 116-217 | 208-353 |
| C and D | 4-10 | 75-112 | 120-164 |
| The other four | 2-9 | 43-68 | 87-143 |

Each pair behaves as two paths, to which a hash assigns the connections. In one stream, three connections had a round trip of 36 ms and retransmissions,
and the fourth had 6 ms and none. 250,000/s needs 197 MB/s, so only A and B can carry it, and only on both paths.

| Layout | Client | Primary | Standby | Spare |
|---|---|---|---|---|
| Four machines | A | B | C | D |
| Two machines | A | B | A | A |

On two machines, both hops of a commit still cross the network.

| Suspect | Measurement | Verdict |
|---|---|---|
| The spare's feed, or the reader | At 80,000/s each machine received and sent 63-71 MB/s in the runs that sustained the rate. | Each sends the log once. |
| CPU | At 250,000/s no thread was more than 70% busy. | Not the limit |
| One connection | PostgreSQL's stream stopped at 55 MB/s from B to C, and at 147-162 MB/s from B to A. | PostgreSQL's limit |
| Equal turns on four connections | A path with three of them got three quarters of the stream. | Changed |
| The client's two connections | At 100,000/s from A to C, one had 1.5 MB unsent and a round trip of 40 ms, and the other 8 ms. | Open |
| Bursts of loss | A connection retransmits 40-90 segments in a run, at any load, also with PostgreSQL. | They set p99: 8 ms without, and 140-160 ms with. |

## Options

Four machines, 90,000/s, 8 client connections, 5 s:

| Option | Runs | Verdict |
|---|---|---|
| Equal turns | 294, 246, 253, 261 | |
| The connection with the fewest unacknowledged bytes | Refusals, 468, 65, 156 | Kept, and part of the rows below |
| An admission window of 100 ms instead of 20 | 154, 205, 128, 143 | No clear gain, and a longer queue under overload |
| A minimum retransmission timeout of 20 ms | 44, refusals, 285, 2215 | Two runs had a switchover. |
| BBR | 63, 164, 348, 271 | Fewer retransmissions, but no lower p99 |

Two machines, 160,000/s, 2 client connections, 5 s:

| Option | Runs |
|---|---|
| Equal turns | 266, 570, 365, 95 |
| Fewest unacknowledged bytes | 33, 671, 287, 407 |
| The same with receive buffers of 4 MiB | 317, 81, 216, 558 |
| The same with at most 2.5 MB in flight | 275, 41, 310, 948 |

These runs cannot rank the two ways to select a connection. The new one stays because the sockets showed the imbalance that it avoids.
Eight connections were worse than four at 60,000/s on four machines: 75, 124 and 88, against 28, 24 and 19. The cause was not found.
With two paths, all four connections share one in an eighth of the streams. The run with refusals carried 50 MB/s, which fits that.

Not built: a client that stripes one writer's frames over several connections, or reconnects to get another path; and a stream that repeats a late message on another connection.

## Against PostgreSQL

| Layout | Commits/s | Client connections | Seconds | rwal | PostgreSQL |
|---|---|---|---|---|---|
| Four machines | 60,000 | 2 | 5 | 28, 24, 19 | 66, 59, 35 |
| Four machines | 60,000 | 2 | 8 | 71, 23, 25 | 37, 39, 71 |
| Four machines | 80,000 | 8 | 6 | 168, 162, 174 | Confirms 72,000-73,000/s |
| Two machines | 150,000 | 2 | 5 | 41, 31, 684 | 124, 53, 94 |
| Two machines | 160,000 | 2 | 5 | 163, 8, 141 | 18, 131, 217 |
| Two machines | 160,000 | 2 | 8 | 30, 187, 28 | 37, 116, 105 |
| Two machines | 250,000 | 2 | 8 | Refusals, 671, 260 | 326 at 245,000/s, 608 at 243,000/s, 204 |
| Two machines | 250,000 | 8 | 5 | 207, 428, 818 | Confirms 192,000-213,000/s, in another series |

No epoch changed. At 250,000/s PostgreSQL sustained the rate once, and rwal then had 1.3 times its p99, so the target is missed.
[Slow links](slow-links.md#on-separate-machines) has the faults.

## Releases and congestion control

Four machines, 5 s. Release 0.1 has one writer on each connection. An asterisk marks an epoch change. 100,000/s is near the limit of these links,
and the reader was 1-3 s behind in every version.

| Commits/s | Connections | 0.1 | 0.2 | 0.3 | 0.3 with BBR |
|---|---|---|---|---|---|
| 40,000 | 2 | 25, 134, 153 | 19, 13, 16 | 20, 14, 180 | 20, 14, 89 |
| 40,000 | 64 | 33, 23, 162 | 41, 26, 20 | 107, 36, 23 | 167, 24, 61 |
| 100,000 | 2 | 59, 22, 26 | 843\*, refusals\*, 1787\* | 37, 17, 476\* | 250, refusals\*, 242 |
| 100,000 | 64 | 51, refusals, 514 | 1011\*, 877\*, 213 | 45, 32, 163 | 144, 216, 257 |

Reno stays.

## A second failure

The spare was cut off for 10 s, and the primary was killed 3 s later. The client ran on C, the primary on D, the standby on B and the spare on A.

| Commits/s | Client connections | Gaps, ms | Refused |
|---|---|---|---|
| 40,000 | 2 | 66, 65, 70 | 0 |
| 80,000 | 8 | 1260, 310, 663 | 217,146, 71,771, 26,024 |

At 80,000/s the first two runs refused commits before the primary was killed, and the first had three epoch changes. With the catch-up from B to D,
one run was overloaded throughout and had a gap of 8.3 s.

## The whole job

A script ran the steps of `deployed-tournament` on four machines. The wallet, its follower and the store shared machine A.

| Store | Commits/s | Seconds | p50, ms | p99, ms | Gap, ms | Refused |
|---|---|---|---|---|---|---|
| 200 ms per request | 35,000 | 90 | 12 | 52 | 339 | 0 |
| 200 ms per request | 50,000 | 90 | 25 | 952 | 431 | 0 |
| SeaweedFS, without TLS | 35,000 | 24 | 13 | | 889 | 72,478 |
| SeaweedFS, without TLS | 35,000 | 24 | 10 | | 477 | 59,879 |
| SeaweedFS, without TLS | 35,000 | 24 | 9 | | 478 | 80,864 |
| The same, with a failover from C to B | 35,000 | 24 | 8 | 386 | 322 | 0 |

All audits passed. Each archive matched its token, except that the script did not verify the first on SeaweedFS.
The refusals came in the 3 s after the failover from B to C. The likely cause is that the archive's verification then downloads a backlog from A, over the
slow link that also carries the commits. A sent 48-62 MB/s beside the commits, against 32 MB/s in the last run.
