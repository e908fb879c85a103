# ancestor-14: a lost object made a restore drop the node removals of later objects

Found by a model tester (part: ancestor).

- **Symptom.** A data object after the last snapshot was deleted. `rwal restore --to-lsn` before it exited with 0 and no warning, and lacked the
  removal in a later, intact object.
- **Cause.** `load_last_readable_state` stops at the first loss, and does not report it.
- **Fix.** `replay_intact_node_records` continues after each loss, and the restore warns that removals in the lost object are missing.
- **Test.** `ArchivedRemovalTest.RestoreKeepsItIfAnEarlierObjectIsLostAndFailsIfThatIsUnreadable`.
- **Cost.** The restore also needs the objects after the loss to be readable. A node whose readmission is lost needs `rwal node add` again.
