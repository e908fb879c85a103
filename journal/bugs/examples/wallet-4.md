# wallet-4: an interrupted `seed` left a file that opened as an empty wallet

Found by a model developer, by reading.

**Symptom.** After a kill or a write error, the target existed, and was empty or had a journal that rolled it back to empty. It
looked like a backup, and an instance on it started without a checkpoint.

**Cause.** `seed` wrote the target in place.

**Fix.** It writes and syncs `TARGET-partial`, removes the auxiliary files of an earlier database at the target, renames the file
and syncs the directory. The next `seed` reuses a partial file that a kill has left.

**Test.** `DatabaseTest.InterruptedCopyLeavesNoDatabaseAndCanBeRepeated`, which failed without the fix.
`test_seed_syncs_directory_after_it_deletes_journal` now also requires the order of the syncs and the rename.

**Cost.** Two more syncs.
