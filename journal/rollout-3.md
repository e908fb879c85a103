# rollout-3: one unreadable object blocked `recover` and `restore`

Found by a model tester (part: rollout).

- **Symptom.** The store answered status 500 for the last data object or a snapshot. `rwal recover` of an intact node and `rwal restore` failed,
  although they tolerate damage to the same objects. A cold last object blocked the recovery too.
- **Cause.** They recognized only damage.
- **Fix.** The recovery warns and continues. A restore to an earlier lsn ignores the object, and a full one names that `--to-lsn`. A restore skips an
  unreadable snapshot if a replay can replace it.
- **Refusals that stay.** The object may become readable again, so nothing that only it holds is given up without the operator: a snapshot that no
  replay replaces, and the objects of segments that a recovery would trim. `rwal verify` also fails for an unreadable duplicate, because it cannot
  exclude that the object differs from the history and is served later.
- **Test.** `RecoveryPlanTest.KeepsWholeLogAndWarnsIfAnObjectIsUnreadableOrCold`, and `LeavesThePrecedingHistoryRestorable` and
  `SkipsASnapshotOnlyIfAReplayCanReplaceIt` in `UnreadableObjectTest`.
- **Cost.** None.
