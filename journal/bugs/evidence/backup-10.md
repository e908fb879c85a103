# An expiry failed at a locked object

Found by a model tester (part: backup).

**Symptom.** A retention until 9999 was a usage error, and a lock on an index key was noticed only after the expiry.

**Cause.** The date exceeds the range of times, and only the lock of the data key was read.

**Fix.** A date that cannot be represented counts as locked, and both keys are read.

**Test.** `test_expiry_deletes_a_version_behind_a_delete_marker_and_keeps_a_permanent_lock` and
`ArchiveDeletionTest.ExpiryFindsALockOnEitherKeyOfTheObjectWithAFork`.

**Cost.** Twice as many requests for locks.
