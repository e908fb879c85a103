# known-1: Recycling continued through an outage

Found by a model tester (part: known).

**Symptom.** A store lost an object and then failed. The commits of that object were recycled.

**Cause.** A failed check kept the last successful report.

**Fix.** The [check before recycling](known-2.md). A failure discards the results, and a node that cannot use its store no longer counts as
a confirmation.

**Test.** `RecyclingCheckTest.RecyclesNothingDuringAnOutage`.

**Cost.** That of [known-2](known-2.md).
