# Links that barely carry the load

## Problem

On four machines whose links carried 120-274 MB/s, release 0.4 refused 19% of a tournament. After three epoch changes without a fault, it confirmed under half of what the best links carry.

## Reproduction

`benchmarks/run 'links-*'` gives each host one queue for both directions, as a tunnel in user space has, and 1 ms of delay. All runs are single ones, on a busy machine.

A first model had a fifth of the real bandwidth. Socket buffers did not shrink with it, so queues were five times as long, and heartbeats timed out. That showed the same
symptoms, but partly for a reason that the real links do not have. The model now carries 150,000 commits/s, or 117 MB/s.

| Case | Links | Before: use, epoch changes | After |
|---|---|---|---|
| `links-70` | 70% of the capacity offered | | p99 8.3 ms, 0 |
| `links-full` | Equal, 110% offered | 92%, 1 | 91%, 0 |
| `links-varying` | 80-160% every 2 s | 101%, 1 | 106%, 0 |

Use exceeds 100% when the slowest host is the spare, for which no commit waits.

## Cause

The admission window keeps about 20 ms of batches in a full link. The policy compared that delay with the link to the spare, which carries no batches, so every saturated link was "slow".
With equal links the resulting change costs 0.1 s. But the real links differed by a factor of two, and no node measures the client's link to the next primary.
A change could thus halve the rate, and the backoff then kept the worse pair for 100 s. That fits the real run, but its logs do not prove it.

A spare that fell behind made it worse in the slower model: the primary took over its feed, and so sent two copies through a full link.

## Options

| Option | Verdict |
|---|---|
| Limit the bytes in flight by the measured delay | Not built. The real round trips vary by tens of milliseconds without any queue, so it would leave links idle. |
| Change only if the clients offer much more than the link carries | Not built. The backlog is in the clients, and a closed loop has none. |
| Never change for a queue at an undiminished rate | Rejected. A member with a slower interface would stay for ever. |
| Wait 30 s in that case, and keep the relay | Kept. A link that has lost a third of its rate, has gained delay or loses packets is replaced as quickly as before. |
| Undo a change after which the log grows a fifth more slowly | Kept. The log's rate is the only measurement that includes the clients' links. |

The cost is that a link which was always too slow for a new peak is replaced after 31 s instead of 1 s.

## On real machines

With those two rules, four machines confirmed 128,000/s of 175,000 offered, which is 72% of the 140 MB/s that four TCP connections carried. The model had missed two things.

| Finding | Change |
|---|---|
| One connection carried only 60-77 MB/s. The verifying reader had one, fell 23 s behind and filled the log. | A heavy channel or connection gets four bulk sockets if its rate times the minimum round trip exceeds 48 KiB. Each frame takes the one with the fewest unacknowledged bytes. |
| The start of the load lost packets, which counted as a delay of 200 ms. | Losses count as saturation while the rate rises, or while it needs a window that frequent losses would not allow. |
| Each of a stream's four connections also got bulk sockets. | On such a path, the stream of the initial log gets none. |

The rule uses the minimum round trip, because the smoothed one includes delayed acknowledgments. Both ends can compute it, so a reader opens sockets for bytes that it receives.

`links-small-windows` limits each connection's window, and offers 90% of the capacity. On a very busy machine, p99 of the reader's lag fell from 12.2 to 1.8 s; both runs confirmed 85%, and the second
had one epoch change. On quieter cores the new build confirmed 99.9% with a lag of 0.25 s. Its only dip came when the primary took over a relay that was slow but kept up, which a heavy log now prevents.
