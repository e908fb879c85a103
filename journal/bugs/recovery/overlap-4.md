# overlap-4: unreadable objects hid running old nodes from a restore

Found by a model tester (part: overlap).

- **Symptom.** The store answered status 500 for the intact objects since the nodes had moved. `rwal restore --to-lsn` probed their previous addresses
  and exited with 0, and both logs confirmed commits.
- **Cause.** The first fix of [rollout-3](rollout-3.md) ended the history at an unreadable object, as at a damaged one.
- **Fix.** That change to the restore is undone.
- **Test.** `UnreadableObjectTest.DoesNotEndTheHistoryOfARestore`.
- **Cost.** An object that stays unreadable must be deleted before a restore.
