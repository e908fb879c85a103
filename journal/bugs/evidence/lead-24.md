# lead-24: Every expiry failed on MinIO with Object Lock

Found by a model tester (part: lead).

**Symptom.** The request for a legal hold got status 400.

**Cause.** MinIO sends `NoSuchObjectLockConfiguration` with that status, which counted as rejected credentials.

**Fix.** The error code decides, as in [lead-8](lead-8.md).

**Test.** `test_expiry_decides_by_error_codes_and_deletes_cold_objects`.

**Cost.** None.
