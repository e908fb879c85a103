# access-14: the spare's expired certificate ended readers

**Found by.** A model tester of certificates and access.

**How it showed.** Readers and an engine's follower ended with `permission_denied`, although both members were healthy.

**Cause.** An old topology connection kept the spare first in rank, and its failed handshake was final.

**Fix.** A rejected handshake is `unavailable` for a lease, a writer, a reader or a request, which tries again. The topology watcher then
repeats its own handshakes with the current files. It stops offering a node that fails, and calls get `permission_denied` if no node accepts
the client.

**Test.** `TopologyWatcherTest.RejectedHandshakeIsFinalOnlyIfEveryNodeRejects`.

**Cost.** None.
