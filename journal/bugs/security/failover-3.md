# failover-3: a rejected handshake hid checkpoint requests

**Found by.** A model tester of the fixes.

**How it showed.** A client whose certificate had expired kept committing, but saw no checkpoint request after it had tried one new
connection.

**Cause.** The fix of access-1 closed the working topology connections to test the certificate.

**Fix.** Each session counts its own rejections, and the topology connections stay.

**Test.** `TopologyWatcherTest.RejectedHandshakeIsRepeatedAndKeepsTheWatches`.

**Cost.** None.
