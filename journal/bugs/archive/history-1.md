# history-1: A reseed recycled the whole log unchecked

Found by a model tester (part: history).

**Symptom.** After the spare's disk was replaced, the commits of a lost object were gone.

**Cause.** A reseed trims all released segments, and only objects in the older half were ever checked.

**Fix.** The [check before recycling](known-2.md).

**Test.** `RecyclingCheckTest.ChecksBeforeTheTrimOfAReseed`.

**Cost.** The reseed of a spare starts up to 30 s later.
