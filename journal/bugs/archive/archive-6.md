# archive-6: The first range after a gap was never uploaded again

Found by a model tester (part: archive).

**Symptom.** After a move to an empty store, the first recorded range was recycled without an object.

**Cause.** The point before the gap was removed because it preceded the trim, so no rewind could reach it.

**Fix.** The state keeps the last point at or before the trim. A state that release 0.3 saved has already lost that point.

**Test.** `ArchiveStateTest.RewindsBelowTheFirstRangeAfterALateStartOrAGap`.

**Cost.** One more point in the state.
