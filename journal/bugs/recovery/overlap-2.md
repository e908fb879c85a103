# overlap-2: an unreadable object made a restore readmit a removed node

Found by a model tester (part: overlap).

- **Symptom.** The store answered status 500 for one intact object after the restore point. `rwal restore --to-lsn` exited with 0, and lacked the
  removal in that object.
- **Cause.** The first fix of [rollout-3](rollout-3.md) ended the history at an unreadable object, as at a damaged one.
- **Fix.** That change to the restore is undone.
- **Test.** `UnreadableObjectTest.DoesNotEndTheHistoryOfARestore`.
- **Cost.** An object that stays unreadable must be deleted before a restore.
