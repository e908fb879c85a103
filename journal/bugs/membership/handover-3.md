# handover-3: a client that starts during a move of the cluster does not follow it

**Found by.** A model tester (handover). It is a remainder of [quorum-1](quorum-1.md), which the fix of [assumption-2](../recovery/assumption-2.md) caused.

**How it shows.** `rwal node add` gives all nodes new addresses, and the spare stops. A client starts. Both members then stop at once, and all
nodes start at the new addresses. Each commit of that client is refused with `unavailable`, by the code until it restarts. Nothing is lost.

**Cause.** `TopologyWatcher` accepts a new address only if it saw a running node replace an address at which a node had answered. This client
saw no such change, and a copy that lists the original's spare gives the same answers.

**Fix.** A running node announces the address that `rwal node add` assigns to it, and the client accepts an answer that lists it there. Only an
assignment that changes while the node runs counts, because a copy's etcd can have the original's assignments.

**Test.** `handover-client-started-during-move-rejects-cluster` in `tests/reproductions`.
