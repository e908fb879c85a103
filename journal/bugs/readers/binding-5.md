# binding-5: `rwal read --to` never times out on a log that receives commits

Found by a model tester (bindings and connectors).

**Symptom.** With a mistyped `--to` and no `--follow`, the command followed the log without end.

**Cause.** Each commit restarted the timeout.

**Fix.** At the timeout the command asks for `commit_lsn`. If that is below `--to`, it prints the commits through it and fails.

**Test.** `test_read_of_uncommitted_end_fails_while_log_receives_commits`, which failed without the fix.

**Cost.** A read with `--to` that outlasts its timeout makes one request, which takes one more timeout if the log has no primary.
