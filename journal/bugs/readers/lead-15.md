# lead-15: a reader reported `trimmed` once, and then success

**Found by.** A model tester of the other testers' leads.

**Symptom.** With a trimmed `to_lsn` and no start, the second `read_commits` returned no commit and no error.

**Cause.** The error came from one batch, and was not stored.

**Fix.** The session fails, which is final.

**Test.** `ReaderSessionTest.KeepsReportingThatItsWholeRangeIsTrimmed`.

**Cost.** None.
