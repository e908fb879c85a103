# known-33: The source's expiry removed a new copy's history

Found by a model tester (part: known).

**Symptom.** `restore --source` exited with 0, the source expired history, and the copy lost it.

**Cause.** Only the nodes copied the objects, later.

**Fix.** The command copies them before it creates the log. `--copy-in-background` keeps the earlier behavior.

**Test.** `test_copy_needs_no_source_once_its_restore_has_exited`.

**Cost.** The command takes as long as the copy, and fails if an inherited object is lost or cold.
