# lead-4: Recycling continued while status reported a lost store

Found by a model tester (part: lead).

**Symptom.** All objects and the marker vanished, and `first_lsn` still advanced.

**Cause.** A failed check kept the last successful report.

**Fix.** The [check before recycling](known-2.md).

**Test.** `RecyclingCheckTest.RecyclesNothingWhileTheStoreIsEmpty`.

**Cost.** That of [known-2](known-2.md).
