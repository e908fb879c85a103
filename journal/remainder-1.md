# remainder-1: a node served an earlier commit of a copied cluster

Found by a model tester (part: remainder).

- **Symptom.** The store lost recycled objects, a copy uploaded commits that it had made before, and its first object was lost too.
  The original's nodes served the copy's commit.
- **Cause.** An object without a link, whose epoch start was unreadable, was accepted if its time preceded that of the next link.
- **Fix.** Such an object must now share a link within its epoch with the node's chain. The digest of that link covers the epoch start.
  The same holds for epochs that precede the epoch history, which were not compared at all.
- **Limits.** A copy starts a new epoch, so the log's first epoch is still compared by time. That cannot identify a copy that was made before
  the first batch and ran concurrently. A command with neither a cluster nor a token has no epoch history, and trusts the store.
- **Test.** `ArchiveLossTest.RejectsAConcurrentBranchWhoseEpochStartIsLost`, and `AcceptsAnUnlinkedObjectThatSharesALinkWithinItsEpoch` for the safe case.
- **Cost.** If the links to an intact object are lost, and its epoch start is lost or expired, nodes can report it as lost. `rwal read --archive` still reads it.
