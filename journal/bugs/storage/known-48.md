# known-48: a node with a damaged identity did not start

A model tester of the known issues damaged both copies of the identity.

**Cause.** Only the identity was used to tell which log a directory holds. The first fix only named a remedy.

**Fix.** The log's last epoch has the `log_id` too, and the files have the segment size. If that id equals etcd's, the node writes
the identity again. Otherwise it changes nothing and names the remedy.

**Test.** `test_node_restores_lost_identity_from_its_log`, and `test_node_without_intact_identity_names_a_remedy_that_works`.

**Cost.** One more replay at that start.
