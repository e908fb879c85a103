# wallet-5: an instance died of SIGPIPE at its takeover

Found by a model tester (clients and engines).

**Symptom.** If the reader of its standard error had exited, a follower died when it printed `active`.

**Cause.** The wallet did not ignore SIGPIPE. A node blocks that signal before it logs anything.

**Fix.** The wallet ignores it. A failed write of a result still gives status 1.

**Test.** `test_instance_serves_after_reader_of_its_standard_error_has_exited`, which failed without the fix.

**Cost.** None.
