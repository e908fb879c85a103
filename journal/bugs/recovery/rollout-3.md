# rollout-3: one unreadable object blocked `recover`

Found by a model tester (part: rollout).

- **Symptom.** The store answered status 500 for the last data object, or had it in cold storage. `rwal recover` of an intact node failed, although it
  tolerates damage to that object. `rwal restore` failed too, also for a snapshot.
- **Cause.** The recovery recognized only damage.
- **Fix.** The recovery warns and continues. The restore still refuses, and now names the remedy.
- **Refusals that stay.** Letting a restore skip such objects caused [overlap-2](overlap-2.md) and [overlap-4](overlap-4.md), and is undone: the
  object may become readable, and only it may hold an address or a removal. The script's options `--restore` and `--snapshot` show that intended
  refusal. `rwal verify` also fails for an unreadable duplicate, because it cannot exclude that the object differs from the history and is served
  later.
- **Test.** `RecoveryPlanTest.KeepsWholeLogAndWarnsIfAnObjectIsUnreadableOrCold`.
- **Cost.** None.
