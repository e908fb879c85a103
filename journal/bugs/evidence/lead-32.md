# lead-32: An applied expiry failed with `unavailable`

Found by a model tester (part: lead).

**Symptom.** The store denied uploads after the record was committed.

**Cause.** Errors after that record kept codes that mean no effect.

**Fix.** Each of them is now `outcome_unknown`, and the text says what has expired.

**Test.** `test_expiry_decides_by_error_codes_and_deletes_cold_objects`.

**Cost.** None.
