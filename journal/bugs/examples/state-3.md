# state-3: A rollback of the wallet breaks its database

Found by a model tester (state). A regression of engine-2 and known-32.

**Symptom.** On an upgraded file, the wallet of 0.3 exited at its first checkpoint with a payout. If it had saved a position
before, the new release refused the file as corrupt.

**Cause.** `receipts` had gained a column, so the `INSERT` of 0.3 failed. Its `UPDATE` of the position succeeded, and left the
old checksum.

**Fix.** The hashes have their own table. A trigger marks the checksum as outdated at each checkpoint, and this release then
stores the new one in the same transaction. A file with the mark is upgraded again. The mark is a text, so a flipped bit does
not create it.

**Test.** `DatabaseTest.KeepsCheckpointThatPreviousReleaseWritesAfterRollback`, which failed without the fix.

**Cost.** Three more statements in each checkpoint. Damage that precedes a checkpoint of 0.3 escapes the checksum.
