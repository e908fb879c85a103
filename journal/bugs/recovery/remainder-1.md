# remainder-1: a node served an earlier commit of a copied cluster

Found by a model tester (part: remainder).

- **Symptom.** The store lost recycled objects, a copy uploaded commits that it had made before, and its first object was lost too.
  The original's nodes served the copy's commit.
- **Cause.** An object without a link, whose epoch start was unreadable, was accepted if its time preceded that of the next link.
- **Fix.** Such an object must now share a link within its epoch with the node's chain. The digest of that link covers the epoch start.
  The same holds for epochs that precede the epoch history, which were not compared at all.
  An object that continues an expiry within its epoch is accepted too. In the log's first epoch, the time of the first batch must also agree,
  which each header repeats. A command with neither a cluster nor a token takes the epochs from the last snapshot, and refuses if snapshots disagree.
  If no snapshot has the object's epoch, it needs such a shared link too.
- **Test.** In `ArchiveLossTest`: `RejectsAConcurrentBranchWhoseEpochStartIsLost`, `RejectsAConcurrentCopyThatHasItsOwnFirstEpoch`, and two `Accepts` tests for
  the safe cases. `ArchivedEpochsTest` for the commands.
- **Cost.** If both the links to an intact object and its epoch start are lost, nodes and commands can report it as lost.
