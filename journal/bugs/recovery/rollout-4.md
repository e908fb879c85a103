# rollout-4: an abandoned archive still held the recovered log

Found by a model tester (part: rollout).

- **Symptom.** After `rwal recover --abandon-archive`, no checkpoint released anything, and the log ended in `log_full`.
- **Cause.** A log that was ever archived requires its archive, so that a node without `archive_url` discards nothing. The option skipped only the
  command's own check.
- **Fix.** The recovery also turns the archive override on, and says so.
- **Rejected.** Removing the archive from the log's state needs a record that release 0.3 cannot read, because other nodes replay an untrimmed log.
- **Test.** `test_abandoned_archive_does_not_hold_the_recovered_log`.
- **Cost.** After adding a new archive, the operator must end the override. `rwal status` reports `archive_overridden` until then.
