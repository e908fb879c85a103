# other-2: The wallet's files are readable by all users

Found by a model tester (access).

**Symptom.** The files had mode 0644. That is a bug of rank 4: the nodes keep the same data in files of mode 0600.

**Cause.** SQLite's default mode.

**Fix.** The wallet creates its files and its copies with mode 0600, which SQLite's auxiliary files inherit. Existing files
keep their mode.

**Test.** `DatabaseTest.CreatesFilesForOwnerOnly`.

**Cost.** An audit by another user needs a `chmod`.
