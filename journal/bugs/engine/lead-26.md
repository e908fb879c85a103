# lead-26: The log trims what an instance replays from a backup

Found by a model tester (leads of other reports).

**Symptom.** An older checkpoint under the old instance name got `trimmed` during its replay.

**Cause.** The consumer stayed above the checkpoint.

**Fix.** `start` moves the consumer back, if the log still has the commits and space for the record.

**Test.** `EngineHostTest.ConsumerRetainsReplayFromOlderCheckpoint`.

**Cost.** None.
