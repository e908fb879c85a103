# overlap-2: an unreadable object made a restore readmit a removed node

Found by a model tester (part: overlap).

- **Symptom.** The store answered status 500 for one intact object after the restore point. `rwal restore --to-lsn` exited with 0, and lacked the
  removal in that object.
- **Cause.** The fix of [rollout-3](rollout-3.md) ended the search for the log's last state at an unreadable object, as at a damaged one.
- **Fix.** That part is undone. If the old certificates stay valid, the restore also fails while the last object is unreadable.
- **Test.** `UnreadableObjectTest.LeavesThePrecedingHistoryRestorable` and
  `RecoveryPlanTest.RestoreWithTheOldCertificatesFailsWhileTheLastObjectIsUnreadable`.
- **Cost.** An object that stays unreadable must be deleted before such a restore.
