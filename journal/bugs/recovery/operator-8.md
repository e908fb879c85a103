# operator-8: `rwal verify` called a short segment file intact

Found by a model tester of the operator's tools.

- **Symptom.** With the newest segment file cut short, `verify` exited with 0, and `recover` dropped its commits without a word.
- **Cause.** `list_segments` skipped a short file without reading its header.
- **Fix.** The header is read, and the segment counts as lost, which is tail damage. `verify` and `recover` also name each short
  file, because one without a whole block may have been the newest.
- **Elsewhere.** The search for a segment with a damaged first header now covers short files too.
- **Test.** `ShortSegmentTest` in `tests/unit/recovery/forced_recovery_test.cpp`.
- **Cost.** None.
