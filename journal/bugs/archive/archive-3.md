# archive-3: With small flushes, no object was checked

Found by a model tester (part: archive).

**Symptom.** A lost object's commit was recycled a minute after the loss.

**Cause.** An object's age was counted in log bytes, but padded flushes fill the segments much sooner.

**Fix.** The [check before recycling](known-2.md).

**Test.** `RecyclingCheckTest.UploadsALostObjectAgain`.

**Cost.** That of [known-2](known-2.md).
