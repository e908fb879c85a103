# lead-12: A copy's status hid its dependence on the source

Found by a model tester (part: lead).

**Symptom.** Status had no problem while the copy's store hung, or after its marker was cold.

**Cause.** No result, and a cold marker, counted as ownership.

**Fix.** Both now count as unknown. A log with inherited commits then reports `history_copying`, and reads a cold marker again each minute.
A cold marker beside another one is not reported, because a restore in the same store looks the same.

**Test.** `HistoryCopyTest.ColdMarkerDoesNotCountAsOwnership` and `ArchiveAccessTest.RestoredLogReportsADependenceUntilItHasReadItsMarker`.

**Cost.** A recovered log also reports it until it has read its marker.
