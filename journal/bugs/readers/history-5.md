# history-5: a replaced primary answered `rwal history`

**Found by.** A model tester of the clients' histories.

**Symptom.** The output lacked confirmed changes, with exit status 0.

**Cause.** Any node answers status and history queries, and the client trusted the first topology.

**Fix.** `AdminClient::call_primary` precedes these queries with `GetCommitLsn`, which only the current primary answers.

**Elsewhere.** The same call serves `node list`, `node remove`, `engine list`, `archive digest` and `archive expire`.

**Test.** `test_primary_that_may_be_replaced_answers_only_queries_that_name_it`.

**Cost.** These commands need a primary with a standby. `rwal status` and `rwal history --node` do not.
