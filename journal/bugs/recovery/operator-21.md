# operator-21: a restore gave a removed node's key its rights back

**Found by.** A model tester of the operator's tools.

**How it showed.** After a restore under the same name, the key could read and append.

**Cause.** The restore cleared all node records.

**Fix.** It keeps the removals at the end of the archive, and refuses if they would leave the new log without two racks. Under another name
or without TLS the old certificates are void, so configured nodes may reuse removed names.

**Test.** `test_restore_keeps_a_removal_after_its_restore_point` in `cluster/test_ended_branches.py`.

**Cost.** None.
