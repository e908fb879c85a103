# overlap-3: a recovered log never replaced an unreadable object of its parent

Found by a model tester (part: overlap).

- **Symptom.** The store answered status 500 for an object with live commits. After `rwal recover`, the log archived or recycled nothing, and ended in
  `log_full`.
- **Cause.** Only objects of the current `log_id` could count as damaged, and an upload failed if the header of its predecessor was unreadable.
- **Fix.** The data objects of ancestors count too. An upload continues without that header, as it does for a cold one.
- **Test.** `UnreadableObjectTest.IsMissingForARecoveredLogWhichContinuesToUpload`.
- **Cost.** Such an object links only to its predecessor, so a search across it reads more headers.
