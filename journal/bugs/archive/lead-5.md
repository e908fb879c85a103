# lead-5: A new log's first burst was recycled unchecked

Found by a model tester (part: lead).

**Symptom.** A member that prewrote too slowly caused a trim of a lost object's commits.

**Cause.** That trim comes long before half of the budget is written.

**Fix.** The [check before recycling](known-2.md).

**Test.** `RecyclingCheckTest.ChecksBeforeTheTrimOfAReseed` covers the limit that all early trims share.

**Cost.** That of [known-2](known-2.md).
