# known-41: a process gains a node's bandwidth with more readers (open)

**Found by.** A model tester of the recorded bugs, by reading.

**How it showed.** Through a link of 80 Mbit/s, a process with one reader got 420 commits and one with eight got 1,352. Another run gave 769 and 968.

**Cause.** Each reader has a connection, and TCP divides a full link by connection. `ReaderService` also divides its own work by reader, which
was not measured.

**Fixed part.** The disk is shared by process: see [reader-2](reader-2.md).

**Attempt.** Holding back the process that is ahead would let one slow client slow all others. A prototype therefore made only the readers of one
process take turns: none got a message while the previous one had over 64 KiB unacknowledged. One run each, on a busy machine:

| A waiting reader is checked | Commits with one reader | Commits with eight | Eight readers alone, 1 Gbit/s | The same without a limit |
|---|---|---|---|---|
| No turns, as today | 55 | 1,694 | 119 MB/s | 721 MB/s |
| At each tick | 1,500 | 271 | 12 MB/s | 12 MB/s |
| In each round, by polling | 919 | 857 | 117 MB/s | 488 MB/s |

**Not fixed.** Polling is fair, but keeps the loop that also handles commits busy with a system call for each waiting reader. By design it
also limits a process to one message for each round trip, and one dead connection would stop its other readers. That is worse than the bug.
A fix needs an event for a drained socket, and a turn whose length follows the connection's window. [load-4](load-4.md) is the same problem
for writers.

**Test.** `known-readers-gain-bandwidth` in `tests/reproductions` still shows it.
