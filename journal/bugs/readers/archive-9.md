# archive-9: a read from an expiry's cutoff got `trimmed`

**Found by.** A model tester of the archive.

**Symptom.** `rwal read --from-time CUTOFF` failed although no commit from that time on had expired.

**Cause.** If all trimmed commits had expired, the search knew no time for them.

**Fix.** It uses the time of the last expired batch.

**Test.** `TimeSearchTest.FindsFirstRetainedCommitOnlyAfterTheLastExpiredTime`.

**Cost.** None.
