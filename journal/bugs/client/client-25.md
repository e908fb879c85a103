# client-25: a client with a stale address committed to a log of the same name

**Found by.** A model tester of the clients.

**How it showed.** Two clusters kept the default `log_name`, and one address in the client's file belonged to the other. It confirmed up to
10 of 40 commits.

**Cause.** The first answer bound the client to its log.

**Fix.** `LogSelector` holds the answers until each configured address has answered, has failed or is listed by an answer, for at most 1 s.
Addresses that disagree are `invalid_argument`, unless `log_name` or a named `log_id` decides. A client that reaches only the other log has
nothing to compare.

**Test.** `unit/client/log_selector_test.cpp`, and `test_client_with_nodes_of_two_logs_needs_a_name_or_an_id` in
`cluster/test_log_identity.py`.

**Cost.** A silent address that the cluster does not list delays `connect` by 1 s.
