# An expiry ignored a legal hold at a restore point

Found by a model tester (part: backup).

**Symptom.** The held commits became `trimmed`.

**Cause.** Only the locks of objects that end within the expiry were read.

**Fix.** The lock of each object whose first batch expires is read.

**Test.** `ArchiveDeletionTest.ExpiryFindsALockOnEitherKeyOfTheObjectWithAFork`.

**Cost.** None.
