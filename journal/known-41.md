# known-41: a process gains a node's bandwidth with more readers (open)

**Found by.** A model tester of the recorded bugs, by reading.

**How it showed.** Through a link of 80 Mbit/s, a process with one reader got 420 commits and one with eight got 1,352. Another run gave 769 and 968.

**Cause.** Each reader has a connection, and TCP divides a full link by connection. `ReaderService` also divides its own work by reader, which
was not measured.

**Fixed part.** The disk is shared by process: see [reader-2](reader-2.md).

**Not fixed.** The node would have to hold back the process that is ahead while the other's connection is full. It cannot tell whether that
connection is full because of the node's link or because of the client's. So one slow client would slow all others, which breaks a stronger
promise. [load-4](load-4.md) is the same problem for writers.

**Test.** `known-readers-gain-bandwidth` in `tests/reproductions` still shows it.
