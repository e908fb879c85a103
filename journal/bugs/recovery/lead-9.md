# lead-9: A copied cluster beside an idle log went unnoticed

Found by a model tester (part: lead).

**Symptom.** No fork was reported, `prune` deleted nothing, and a restore took the copy's commits.

**Cause.** Only the verification of an upload compares branches, and an idle log uploads nothing.

**Fix.** The periodic check reports objects after the head. The primary of an idle log then commits a record that changes nothing, whose
upload finds the fork. Comparing epochs alone could accuse a later epoch of the same cluster.

**Test.** `test_idle_log_reports_a_copy_and_prunes_it`.

**Cost.** One listing in each periodic check.
