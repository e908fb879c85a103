# lead-30: A cold first object blocked a search by time

Found by a model tester (part: lead).

**Symptom.** After a time reset, an offline read of the newest period failed.

**Cause.** The start of every run was compared with its batch.

**Fix.** A start that is cold or lost is skipped, as an expired one is. A search within that run still fails.

**Test.** `test_search_by_time_after_a_reset_needs_no_old_object`.

**Cost.** None.
