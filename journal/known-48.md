# known-48: a node with a damaged identity exits and names no remedy

A model tester of the known issues damaged both copies of the identity. The guarantees said that a node with a damaged disk
catches up by itself.

**Cause.** Only the identity says which log a directory holds. Without it, a node that adopted the segments could serve another
log, and one that discarded them could destroy the last copy of a log. The refusal is right, but it had no remedy, and the
guarantees contradicted the disk format.

**Fix.** The error names the remedy, also for a missing identity, and the guarantees state the refusal. The node still does not
start by itself.

**Test.** `test_node_without_intact_identity_names_a_remedy_that_works`.

**Cost.** None.
