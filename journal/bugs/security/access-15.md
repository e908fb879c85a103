# access-15: a revoked node's key held all client connections

**Found by.** A model tester of certificates and access.

**How it showed.** Connections whose first message was `StreamAck` stayed open after the revocation, and new clients were refused.

**Cause.** A reply on an accepted connection was ignored, so the connection was in no table that a revocation checks.

**Fix.** Such a reply closes the connection.

**Test.** `ReconnectionTest.RejectsMessagesThatBelongToTheOtherDirectionOfAConnection`.

**Cost.** None.
