# ancestor-3: a faulty last object made `rwal recover` drop a node removal

Found by a model tester (part: ancestor).

- **Symptom.** etcd's record was lost, the recovered directory preceded a removal, and the last data object was damaged or unreadable. The removed
  certificate had its rights again, although an intact object held the removal. Only an unreadable object caused a warning.
- **Cause.** The search for removals needs the view of the last object, so it ended before its first batch.
- **Fix.** The recovery replays the node records of the intact objects around a damaged or unreadable one, and warns in both cases.
- **Limit.** A removal that only the faulty object holds is lost, with that warning. For an object in cold storage, the command only warns.
- **Test.** `ArchivedRemovalTest.RecoveryKeepsItIfTheLastObjectIsDamaged` and `RecoveryKeepsItIfAnotherObjectIsUnreadable`.
- **Cost.** A node whose readmission is in the faulty object needs `rwal node add` again.
