# known-13: Format 2 checks no prefix and evicts nothing

Found by a model tester (known issues).

**Symptom.** A follower with a wrong prefix took over without any commit, and a dead instance filled the log despite
`eviction_timeout`.

**Cause.** Both facts had record types of format 3.

**Fix.** In format 2 they are fields of the writer's open record and of the checkpoint record, which earlier releases ignore.

**Test.** `test_engine_host_checks_prefixes_and_consumers_in_format_2`.

**Cost.** None.
