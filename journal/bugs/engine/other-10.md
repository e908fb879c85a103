# other-10: A new engine cannot join a trimmed log

Found by a model tester (leads of other reports).

**Symptom.** An engine without a checkpoint failed with `trimmed`, and had no remedy. That is a bug of rank 4.

**Cause.** The log cannot prove that no trimmed commit had the engine's prefix, so the refusal must remain the default.

**Fix.** `is_new_engine`, or the wallet's `--new-engine`, states that. It has no effect once the log has a takeover or a
consumer of the engine.

**Test.** `EngineHostTest.RestartsAcrossTrimmedCommitsOnlyIfNoneIsItsOwn`.

**Cost.** None.
