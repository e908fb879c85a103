# marker-3: the marker of a failed restore hid the loss of another marker

Found by a model tester (part: marker).

- **Symptom.** A restore of log B failed, and B's marker was lost. `verify`, `read --archive` and `restore --source` selected B's predecessor, and
  exited with 0.
- **Cause.** The check for lost markers exempted the parent of every marker.
- **Fix.** It exempts only the ancestors of a copy, and of a log that was created.
- **Test.** `BranchSelectionTest.MarkerOfAFailedRestoreDoesNotHideTheLossOfItsParentsMarker`.
- **Cost.** None.
