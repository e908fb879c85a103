# history-3: after a time reset, a read of the archive omitted commits

**Found by.** A model tester of the clients' histories.

**Symptom.** `rwal read --archive --to-time` exited with 0 before the new run was archived, also with a token.

**Cause.** A last archived time after the period counted as proof that the period was complete.

**Fix.** The command fails while the last archived time is more than 1 s ahead of its own clock. An archive that has received
nothing since before a reset cannot show that reset once the true time has passed its last time.

**Test.** `test_read_fails_if_its_range_may_be_unarchived_or_has_expired`.

**Cost.** On a machine whose clock is behind, a read with `--to-time` of a current archive exits with 1.
