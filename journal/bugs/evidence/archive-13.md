# archive-13: An expiry failed on cold objects

Found by a model tester (part: archive).

**Symptom.** It named the last expiring object as cold.

**Cause.** That object was read to verify the time of the expiry's end.

**Fix.** If it is cold, the first retained batch must continue it and precede the cutoff.

**Test.** `test_expiry_decides_by_error_codes_and_deletes_cold_objects`.

**Cost.** None.
