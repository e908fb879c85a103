# handover-3: a client that starts during a move of the cluster does not follow it (open)

**Found by.** A model tester (handover). It is a remainder of [quorum-1](quorum-1.md), which the fix of [assumption-2](../recovery/assumption-2.md) caused.

**How it shows.** `rwal node add` gives all nodes new addresses, and the spare stops. A client starts. Both members then stop at once, and all
nodes start at the new addresses. Each commit of that client is refused with `unavailable`, by the code until it restarts. Nothing is lost.

**Cause.** `TopologyWatcher` accepts a new address only if it saw a running node replace an address at which a node had answered. This client
saw no such change, and a copy that lists the original's spare gives the same answers.

**Not fixed.** No fix was tried. It was found too late to test one, and a wrong one lets a client commit to a copy, which is worse.

**Test.** `handover-client-started-during-move-rejects-cluster` in `tests/reproductions`, as an expected failure.
