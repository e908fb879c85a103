# branch-4: `rwal recover` trimmed the last intact copy of a commit

Found by a model tester of recoveries and branches.

- **Symptom.** With a damaged object and damage in a later segment, the command trimmed both segments as recyclable.
- **Cause.** It trusted `archived_lsn` without reading the objects.
- **Fix.** The plan reads the archived range. An object with a damaged body is uploaded again from the directory before the trim.
  If that is impossible, as without its header, the command refuses.
- **Test.** `tests/cluster/test_recovery_preconditions.py`.
- **Cost.** A recovery that trims downloads that range.
