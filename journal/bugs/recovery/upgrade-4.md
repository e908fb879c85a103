# upgrade-4: a failed restore of release 0.3 hid archived commits

Found by a model tester (part: upgrade).

- **Symptom.** After a failed `restore --to-lsn` of release 0.3, a full restore of this release kept only the commits through that lsn, and exited with 0.
- **Cause.** That release did not record whether a restore has finished, so its marker always stood for a log.
- **Fix.** If such a log has no object, and its parent has later commits, the store cannot show which was meant. The commands then require `--log-id`, and name both.
- **Test.** `BranchSelectionTest.RestoreOfAnEarlierReleaseHidesNoCommitUntilItsLogHasAnObject`.
- **Cost.** A finished restore of an earlier release also needs `--log-id` until its log has archived an object.
