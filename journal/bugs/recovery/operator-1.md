# operator-1: a failed `restore --to-lsn` hid archived commits

Found by a model tester of the operator's tools.

- **Symptom.** After the failure the command could not be repeated, and a full restore exited with 0 and kept 100 of 200 commits.
- **Cause.** The marker of the new log precedes its directory and its record, and `select_archived_log` took it for a log.
- **Fix.** Such a marker counts only once the command has written a completion mark after the record, or its log has archived an
  object. A file in the data directory names each unfinished attempt, so a repetition replaces that directory and an unused
  record.
- **Rejected.** Ignoring every successor without objects would undo a finished restore to an lsn whose cluster is lost before its
  first upload.
- **Elsewhere.** `rwal recover` and `restore --source` (other-11) left the same marker. A marker that release 0.3 left cannot be
  told from a finished one; `--log-id` selects its parent.
- **Test.** `tests/cluster/test_repeated_commands.py` fails each write to etcd and the store, and
  `tests/unit/recovery/restore_directory_test.cpp` each change of the disk.
- **Cost.** One empty object for each recovery or restore, and a marker field that earlier releases skip.
