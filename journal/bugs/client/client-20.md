# client-20: `commit_all` withheld outcomes

**Found by.** A model tester of the clients.

**Symptom.** With ten commits per second, the first outcome came after 7 s.

**Cause.** It polled only after every 64 commits.

**Fix.** It also polls at the first submission after 5 ms.

**Test.** `test_commit_all_yields_outcomes_of_slow_input_and_after_close`.

**Cost.** One reading of the clock for each commit.
