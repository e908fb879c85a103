# other-11: a repeated `restore --source` left two current logs

Seen in passing by a model tester (part: operator).

- **Symptom.** After a failed and repeated restore, `rwal verify` of the copy's store needed `--log-id`.
- **Cause.** The marker of the failed attempt counted as a log.
- **Fix.** That of operator-1: a marker stands for no log until its command has finished.
- **Test.** `test_repetition_of_a_failed_copy_leaves_one_current_log`.
- **Cost.** None.
