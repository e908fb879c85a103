# access-1: a failover after a renewal ended the engine

**Found by.** A model tester of certificates and access.

**How it showed.** The first connections after a renewal used the old, expired certificate, and the instances exited with
`permission_denied`.

**Cause.** A client waits only 20 ms for the reload of its files, and one rejection was final.

**Fix.** A lease, a writer, a reader or a request repeats a rejected handshake. The rejection is final only after every answering node has
rejected it for 2 s. A first version caused failover-3.

**Test.** `TopologyWatcherTest.RejectedHandshakeIsRepeatedAndKeepsTheWatches`.

**Cost.** A call with a certificate that has become invalid fails at its timeout, not at once.
