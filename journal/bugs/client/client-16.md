# client-16: an outage was reported as log_mismatch

**Found by.** A model tester of the clients.

**How it showed.** While a client was cut off from its nodes, a valid position failed with `log_mismatch`, and `read --follow` exited.

**Cause.** The permanent error of a stale address became the code whenever no node answered.

**Fix.** A permanent error counts only from an address that has served the client's log, or that its nodes have listed.

**Elsewhere.** The rule also covers `permission_denied` from another log's certificate.

**Test.** `TopologyWatcherTest.OutageIsUnavailableAlthoughAStaleAddressServesAnotherLog`.

**Cost.** None.
