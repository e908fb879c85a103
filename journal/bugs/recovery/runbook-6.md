# runbook-6: a restore omits commits that are archived during its verification

**Found by.** A model tester (runbook).

**How it showed.** The old nodes ran when `rwal restore --verify-from` started, and stopped before it ended. It exited with 0, without two archived commits.

**Cause.** The command selected the end of the history before the verification, and checked the old nodes after it.

**Fix.** After that check, and before its first write, the command fails if the archive has grown.

**Test.** `test_restore_fails_if_commits_are_archived_during_its_verification`.

**Cost.** The repeated command verifies the history again.
