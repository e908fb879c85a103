# After one HTTP 404, an expiry ignored legal holds

Found by a model tester (part: lead).

**Symptom.** A gateway answered the versioning request with 404, and held history expired.

**Cause.** Every 404 counted as a missing setting, and likewise as a missing key in reads and deletions.

**Fix.** All three decide by the S3 error code.

**Test.** `test_expiry_decides_by_error_codes_and_deletes_cold_objects`.

**Cost.** A server must send S3's error documents.
