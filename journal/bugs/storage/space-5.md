# space-5: commits had one recoverable copy after an identity or snapshot was deleted

A developer, by reading, suspected it, and unit tests reproduced it.

**Cause.** Only the scrub looked for these files.

**Fix.** Each flush checks and restores them.

**Test.** `DetachedFileTest.FlushAfterDeletionOf*`.

**Cost.** Six system calls for each flush. Not measured.
