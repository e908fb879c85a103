# engine-14: A symbolic link bypasses the database lock

Found by a model tester (engines).

**Symptom.** Two instances wrote one file, which then failed to load.

**Cause.** The lock file was named after the unresolved path.

**Fix.** The path is resolved, and the database file itself is locked too, which covers hard links.

**Test.** `DatabaseTest.RefusesSecondWriterThroughLink`.

**Cost.** None.
