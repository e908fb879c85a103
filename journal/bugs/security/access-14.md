# access-14: the spare's expired certificate ended readers

**Found by.** A model tester of certificates and access.

**How it showed.** Readers and an engine's follower ended with `permission_denied`, although both members were healthy.

**Cause.** An old topology connection kept the spare first in rank, and its failed handshake was final.

**Fix.** A lease, a writer, a reader or a request repeats a rejected handshake. The rejection is final only after every answering node has
rejected it for 2 s. A first version caused failover-3.

**Test.** `TopologyWatcherTest.RejectedHandshakeIsRepeatedAndKeepsTheWatches`.

**Cost.** None.
