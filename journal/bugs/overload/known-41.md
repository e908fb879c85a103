# known-41: a process gained a node's bandwidth with more readers

**Found by.** A model tester of the recorded bugs, by reading.

**How it showed.** Through a link of 80 Mbit/s, a process with one reader got 420 commits and one with eight got 1,352. Another run gave 769 and 968.

**Cause.** Each reader of the initial log has a connection, and TCP divides a full link by connection. The disk was already shared by process: see [reader-2](reader-2.md).

**First attempt.** Holding back the process that is ahead would let one slow client slow all others. A prototype therefore made only the readers of one
process take turns: none got a message while the previous one had over 64 KiB unacknowledged. One run each, on a busy machine:

| A waiting reader is checked | Commits with one reader | Commits with eight | Eight readers alone, 1 Gbit/s | The same without a limit |
|---|---|---|---|---|
| No turns | 55 | 1,694 | 119 MB/s | 721 MB/s |
| At each tick | 1,500 | 271 | 12 MB/s | 12 MB/s |
| In each round, by polling | 919 | 857 | 117 MB/s | 488 MB/s |

Polling was fair, but kept the handler busy, and slowed a process on a free link too.

**Fix.** `ReaderTurns` applies only to readers that lag, and only while one of their connections has a backlog of over a tick and shows congestion.
A turn accepts messages for a tick, and the next one starts when the rest will drain within a tick, so the link does not idle and nothing polls.
A waiting reader gets one batch each second, or it would leave the node. Two runs gave 709 and 882 commits with one reader, and 1,043 and 853 with eight.

The first version took only lost segments for congestion, and changed nothing (403 against 1,337): a queue on the sender's own interface makes TCP wait, and drops nothing.
A round trip of 2 ms above the minimum now counts too.

**Limit.** A client with several network threads has several sockets for the logs of `rwal log create`. Those take no turns.

**Test.** `ReaderTurnsTest`, and `overload/readers-gain-bandwidth` in `tests/reproductions`.
