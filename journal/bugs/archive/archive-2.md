# archive-2: readers stayed on a node that could not read the archive

**Found by.** A model tester of the archive.

**Symptom.** With a hung mount or S3 connection on the spare, every read of archived commits failed.

**Cause.** That of core-3.

**Fix.** That of core-3.

**Test.** That of core-3.

**Cost.** See core-3.
