# The tail of the key number

## Problem

On an otherwise idle 32-core machine, two of seven freezes under the platform load had a slowest commit of 369 and 492 ms, against a bound of 250 ms. Their epoch changes had ended by 183 ms.
The second had 42 further changes, with the cause "primary is unreachable".

**Neither outlier was reproduced on a quiet host, and no change below has shown a gain.** The traces do show where an ordinary trial spends its time.

## Method

`benchmarks/run failover-platform-freeze` ran at full size on a 32-core virtual machine. Temporary traces recorded the handler's rounds, the flushes, the hot log's admission limits,
and each client channel's connection, opening and confirmations. They slow the nodes by an unmeasured amount. Series B to D had `node_budget=2GB` instead of 4 GB, to touch less new memory.

| Series | Build | Steal time | Slowest commit, ms |
|---|---|---|---|
| A | Unchanged | 511 s in 100 s | Primary 180, 169. Standby 1,983, 1,317, both overloaded before the fault. |
| B | Unchanged | At most 4 s | Primary 116, 175, 122. Standby 161, 139, 110. |
| C | Unchanged clients | 12 s in the first 2 minutes | Primary 171, 160, 154 |
| C | Clients with an early bulk socket, alternately on the same cluster | | Primary 141, 229, 194, 275 |
| D | Nodes that start each round at a random socket | 934 s in 3 minutes | 311 at best. Three of four trials were overloaded before the fault, so the series says nothing about the change. |

## What delays a survivor

No trial of the 21 suspected a second node.

- **Rounds.** In B and C, a survivor's longest round in the 400 ms after the fault took 4.8-10.3 ms, almost all of it CPU time. A suspicion needs 46 ms of silence. With the steal time of D, it took 17-29 ms.
- **Two peaks.** The first is at the suspicion. The second, often the larger, is at 250-280 ms, when `failure_timeout` ends the session with the frozen node. Probably all its replicas close their connections in one round.
- **Page faults.** Two of those late intervals had 637 and 1,215 minor faults. The other long intervals had at most 64.
- **A noisy host lengthens the detection,** as designed: to 106 and 146 ms in A, and 76-189 ms in D. Every such millisecond also adds 195 kB to the hot log's backlog.

A pause by the host is the remaining guess for the false suspicion. Logging and handshakes were not timed separately, but no round was long enough to need that.

## What delays the backlog

After a failed primary, the hot log committed about 400 MB/s in two traced trials, twice its load. In the samples of those trials, at most 7 MB were uncommitted, with a window of 11 MB, and the flush bucket kept over 25 MB.
So the limit is before the sequencer, in the reading of the clients' sockets. The intake queue is then empty, and its rule of the oldest commits first has no effect.

1. **Light logs wait behind the hot log's backlog.** A client has no bulk socket to the new primary yet, and `has_output_space` does not count the kernel's buffers. Each client sent its whole backlog within about 5 ms,
   which must be on the main socket. In one trial, a light log on that node then took 62 ms to open its writers, against 10 ms for the hot log just before. It had the slowest commit.
2. **The hot log's four sockets drain unequally.** In the trial with 229 ms, one channel's commits waited up to 178 ms after their sending, while another's waited 87 ms.
   `SocketSet::read_class` gives the round's budget to the first ready socket, and one read to each other. That is the likely cause, and it is not proven.
3. **A new standby copies slowly while its handler is busy.** One synchronization took 79 ms. The standby's sampled pending bytes were at most 1.2 MB, and it stored about 0.9 MB per 10 ms
   while its rounds took 2-3 ms, against 2.4-3.1 MB while they were short. That also fits a budget of bytes for each round.
4. **On an overloaded host, that copy waits for the disk too.** Its batches count as background until the batch that starts the epoch arrives. By then 12 and 20 MB were pending, in the two standby trials of A.

## Tried, and not adopted

A client that had sent heavy commits for 1 s kept one bulk socket to each of its nodes. The slowest light logs on the new primary then opened in 12-23 ms. But the slowest commit was worse in three of four trials,
and in the traced ones it belonged to the hot log. With separate sockets, the second cause probably decides. The two changes must be measured together.

## Wrong guesses

| Guess | What is true |
|---|---|
| One round with all epoch changes silences a survivor. | The longest round on a quiet host took 10 ms. |
| The flush bucket or the admission window throttles the backlog. | Neither was exhausted after a failed primary. After a failed standby, the window was full for about 40 ms. |
| The slowest commit is always the hot log's. | It can be that of a light log with the same new primary. |
| The background class makes the ordinary synchronization slow. | On a quiet host, the data had not arrived yet. |

## Next steps

1. Share a round's read budget equally among the sockets with a backlog, and let it grow with the round's duration. Measure that alone, and then with the early bulk socket.
2. Treat every batch as urgent on a spare that follows the leader of an epoch that is not active yet.
3. Pace the closing of connections after `failure_timeout`, as `ReplicaPacer` does for reconnections.
4. Record each trial's steal time, and keep the nodes' logs of a trial with `other_changes`. The lines "is suspected" and "is no longer silent" give the length of the silence.

The experiment with early bulk sockets is `02f9dc27`, and `29ff1413` removes it.
