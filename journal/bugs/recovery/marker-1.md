# marker-1: a restore ended a log that was created during its verification

Found by a model tester (part: marker).

- **Symptom.** `rwal recover` continued the log while a restore verified it. The restore exited with 0, ended the recovered log, and omitted its two
  archived commits.
- **Cause.** After the verification, the command checked only whether the selected log had grown.
- **Fix.** It reads the marks of that log and its successors before the verification, and fails if one has been marked or created since. Without
  `--log-id` it repeats the selection after that first read.
- **Test.** `test_restore_fails_if_another_log_name_was_restored_during_its_verification`.
- **Cost.** The repeated command verifies the history again.
