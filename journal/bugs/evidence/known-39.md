# known-39: One future time blocked all later expiry

Found by a model tester (part: known).

**Symptom.** After a commit dated ten years ahead and a reset, nothing expired.

**Cause.** An expiry ends before the first time at or after its cutoff.

**Fix.** A time that is still in the future is certainly wrong, so the command and the primary use the time of the reset instead. A past
time is not replaced, because the reset may be the wrong one.

**Test.** `test_expiry_passes_a_corrected_future_time_but_no_store_token_authorizes_it`.

**Cost.** One search for each such run.
