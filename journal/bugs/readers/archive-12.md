# archive-12: a read through the last archived time omitted commits

**Found by.** A model tester of the archive.

**Symptom.** With constant times, `rwal read --archive --to-time` printed lsn 2 of 2 and 3, and exited with 0.

**Cause.** The check accepted a period that ends at the time of the last archived batch, which the next batch can share.

**Fix.** The period must end before that time, as it must for a proof.

**Test.** `test_read_fails_if_its_range_may_be_unarchived_or_has_expired`.

**Cost.** Such a read exits with 1 until a later batch is archived.
