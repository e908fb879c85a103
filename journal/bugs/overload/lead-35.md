# lead-35: One client's archive readers made another's read fail

Found by a model tester (part: lead).

**Symptom.** Beside 60 readers, a read of one commit timed out.

**Cause.** All reads shared one queue and one thread.

**Fix.** Client processes take turns in that queue, and [four reads run at once](../archive/archive-5.md).

**Test.** `ArchiveAccessTest.ProcessesTakeTurnsInReadingTheArchive`.

**Cost.** None.
