# other-6: a denied call failed concurrent queries

**Found by.** A model tester of the clients and connectors.

**Symptom.** `get_commit_lsn` got `permission_denied` beside a forbidden `remove_consumer`.

**Cause.** The node closes the connection, and the client gave that error to every pending call.

**Fix.** The client repeats the queries and the unsent calls one at a time, so that the next denial has one cause. This also works
with nodes of earlier releases. A concurrent change still gets `outcome_unknown`.

**Test.** `RequestSessionTest.RepeatsQueriesOneAtATimeAfterDenial`.

**Cost.** None.
