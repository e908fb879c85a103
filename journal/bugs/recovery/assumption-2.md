# assumption-2: a copy that listed one node of the original sent its clients to the original

**Found by.** A model reviewer of the assumptions in `docs/guarantees.md`, which had excluded this case since the fix of [operator-15](operator-15.md).

**How it showed.** A test copy had its own etcd and addresses, but its nodes still listed the production spare. Its client listed only the copy's
nodes, and production confirmed all 759 of its commits.

**Cause.** A node publishes each configured address, also of a peer that rejects it. The client followed that address to the original's primary,
which has the same `log_id`.

**Fix.** A client rejects the answer of an address that it has only learned, if that answer lists the nodes that have already answered only at
other addresses. One matching address suffices, and an accepted address stays accepted, so nodes can still move one by one.

**Rejected.** Withholding the address of a rejecting peer leaves the time before the first rejection. Applying the rule to `servers` would
refuse clients while a moved node's peers have its old address, so a copy's clients must still list no address of the original, as in 0.3.

**Test.** `TopologyWatcherTest.DoesNotFollowAnAddressThatACopyListsToTheOriginal`, and `FollowsNodesThatMoveOneByOne` for the safe case.

**Cost.** A client whose only answering entry of `servers` is the old address of a moved node does not follow it to the other nodes, unless they
have answered before the move. The error names both addresses.
