# access-1: a failover after a renewal ended the engine

**Found by.** A model tester of certificates and access.

**How it showed.** The first connections after a renewal used the old, expired certificate, and the instances exited with
`permission_denied`.

**Cause.** A client waits only 20 ms for the reload of its files, and one rejection was final.

**Fix.** A rejected handshake is `unavailable` for a lease, a writer, a reader or a request, which tries again. The topology watcher then
repeats its own handshakes with the current files. It stops offering a node that fails, and calls get `permission_denied` if no node accepts
the client.

**Test.** `TopologyWatcherTest.RejectedHandshakeIsFinalOnlyIfEveryNodeRejects`.

**Cost.** A call with a certificate that has become invalid fails at its timeout, not at once.
