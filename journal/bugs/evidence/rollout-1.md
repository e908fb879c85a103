# rollout-1: an expiry with a previous store ignored a legal hold

Found by a model tester (part: rollout).

- **Symptom.** After a move to a bucket with Object Lock, `rwal archive expire` ran with the previous `archive_url`. It found no lock there, and
  recorded the expiry of held commits.
- **Cause.** Before the record, the command checked only the marker, which every copy of the store has.
- **Fix.** `rwal archive expire` and `prune` first require an object with the last archived batch. The restarts of a move start an epoch, so a
  previous store lacks it even if the log is idle.
- **Limits.** A mirror that has every object of the nodes' store passes, and its own locks apply.
- **Test.** `test_expiry_and_prune_refuse_a_previous_copy_of_the_store`.
- **Cost.** A few requests. If the right store has lost that object, the commands fail until the nodes have uploaded it again.
