# An expiry kept versions behind a delete marker

Found by a model tester (part: backup).

**Symptom.** It exited with 0, and the commits stayed in the bucket.

**Cause.** It listed only current keys.

**Fix.** On a versioned bucket, the keys of objects and snapshots come from the listing of versions, also for the locks.

**Test.** `test_expiry_deletes_a_version_behind_a_delete_marker_and_keeps_a_permanent_lock`.

**Cost.** None.
