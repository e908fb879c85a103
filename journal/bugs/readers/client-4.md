# client-4: a lagging node gave a wrong start lsn for a time

**Found by.** A model tester of the clients.

**Symptom.** `get_start_lsn` returned 11 instead of 111, and `rwal read` a false `not_found`.

**Cause.** A node without a late enough commit answered with its own end.

**Fix.** The node marks such an answer. `get_start_lsn` then gets `commit_lsn` from the primary, and the reader leaves each node
whose search ended below it.

**Test.** `ReaderSessionTest.RepeatsSearchOfNodeThatLags`.

**Cost.** For a time after the last commit, `get_start_lsn` needs a primary and one more request.
