# engine-20: A checkpoint from before the first takeover hides a change of the prefix

Found by a model developer, while checking the undo of state-4. It was the stated limit of engine-6.

**Symptom.** An instance with a mistyped `commit_prefix` saved a checkpoint and stopped before any takeover. With the correct prefix it
took over at total=0, and a new instance had total=10.

**Cause.** The log records a prefix only at a takeover, and a checkpoint does not state its prefix.

**Fix.** The skipped range of the instance's consumer has a checksum of the prefix. `start` refuses a checkpoint within that range if it
precedes the first takeover, and the checksum is neither that of its own prefix nor that of the takeover.

**Test.** `UntrimmedLogTest.RefusesCheckpointOfAnotherPrefixFromBeforeFirstTakeover`, which failed without the fix.

**Limit.** engine-21.

**Cost.** After a change of the prefix before the first takeover, the instance must start without its checkpoint.
