# access-13: unfinished handshakes took memory outside all limits

**Found by.** A model tester of certificates and access.

**How it showed.** 3,000 connections of nine bytes each raised a node's memory by 400 MiB.

**Cause.** libssl allocates the announced size of a ClientHello, and only `max_connections` bounded the number of handshakes.

**Fix.** At most 400 handshakes are started. A further one waits until the oldest has run for 2 s, which is then closed.

**Elsewhere.** The metrics endpoint has at most 256 connections, and the wallet at most 1,024 handshakes.

**Test.** `test_node_closes_the_oldest_of_too_many_unfinished_handshakes` in `cluster/test_access_limits.py`.

**Cost.** While 400 handshakes are stalled, a new connection waits up to 2 s.
