# ancestor-3: a faulty last object made `rwal recover` drop a node removal

Found by a model tester (part: ancestor).

- **Symptom.** etcd's record was lost, the recovered directory preceded a removal, and the last data object was damaged or unreadable. The removed
  certificate had its rights again, although an intact object held the removal. Only an unreadable object caused a warning.
- **Cause.** The search for removals needs the view of the last object, so it ended before its first batch.
- **Open.** No fix was tried.
