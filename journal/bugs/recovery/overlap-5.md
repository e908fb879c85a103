# overlap-5: an unreadable snapshot made a restore readmit a removed node

Found by a model tester (part: overlap).

- **Symptom.** The store answered status 500 for the only snapshot of a restored log. A second restore exited with 0, and lacked a removal that the
  first had kept.
- **Cause.** The first fix of [rollout-3](rollout-3.md) replaced that snapshot by a replay, but no batch has such a removal.
- **Fix.** That change is undone.
- **Test.** `UnreadableObjectTest.ReplayDoesNotReplaceASnapshot`.
- **Cost.** A snapshot that stays unreadable must be deleted before a restore.
