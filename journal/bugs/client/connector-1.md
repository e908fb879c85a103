# connector-1: the benchmark wrote to another log

**Found by.** A model tester of the clients and connectors.

**How it showed.** With one stale address, `rwal bench` wrote commits into a log that did not allow benchmarks.

**Cause.** It ignored the file's `log_name`, and each of its clients selected a log by itself.

**Fix.** It uses `log_name`, and every client must reach the `log_id` whose status allowed the benchmark.

**Elsewhere.** The probes of the recovery commands connect without a name too, but compare the `log_id` of each answer.

**Test.** `test_client_with_nodes_of_two_logs_needs_a_name_or_an_id` in `cluster/test_log_identity.py`.

**Cost.** None.
