# lead-6: A power loss after `seed` leaves an empty backup

Found by a model tester (leads of other reports).

**Symptom.** The copy's rollback journal returned, and SQLite rolled the copy back.

**Cause.** Nothing synced the directory after SQLite deleted the journal.

**Fix.** `seed` syncs the file and its directory. An instance's own file is in WAL mode, in which a commit deletes no file.

**Test.** `test_seed_syncs_directory_after_it_deletes_journal`.

**Cost.** None.
