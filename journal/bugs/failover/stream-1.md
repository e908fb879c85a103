# stream-1: a silent connection between the standby and the spare made each handover fail

Found by the simulator, in one of 12,000 new seeds. It was not shown on separate processes.

**Symptom.** The primary had a slow disk. Each 1.5 s the standby began a takeover, timed out after 0.5 s, and the primary resumed. This never ended.

**Cause.** The standby's idle stream connection to the spare had silently failed. Only a stream's timeout replaces it, and the attempt
ended just before that timeout. A second attempt has twice the time, but the primary's new epoch reset that multiplier.

**Fix.** An attempt that times out closes the stream connections to its standby if the stream never started. The steps of an epoch change
are unchanged, so the model is too.

**Test.** `UnequalDiskTest.HandoverReplacesASilentConnectionToTheSpare`. It fails without the fix and passes with it, for 12 of 12 seeds.

**Cost.** New connections after such an attempt.
