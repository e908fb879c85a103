# known-36: node add exited with 0 and left the node removed

**Found by.** A model tester of the recorded bugs.

**How it showed.** After `rwal node remove --servers`, `rwal node add` on the stopped cluster succeeded without an effect.

**Cause.** Only etcd can show a removal without a primary, and the removal's write to etcd was optional.

**Fix.** `rwal node remove` changes nothing unless etcd records it. Each activation adds the removals of earlier releases to the record.

**Test.** `test_node_commands_change_both_the_log_and_etcd_or_neither` in `cluster/test_log_identity.py`.

**Cost.** `rwal node remove` needs `--config` and etcd. The deny list still revokes a node without etcd.
