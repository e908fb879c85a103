# operator-6: a purged node kept its address

**Found by.** A model tester of the operator's tools.

**How it showed.** `rwal node add` of a member at that address failed, although the log had recorded the change.

**Cause.** The entry in `assigned_addresses` outlived the node, and the command checked etcd after it had committed the record.

**Fix.** The entry of a node that has left the cluster gives way, and a purge erases it. A member's move checks etcd first. If etcd fails
only after the commit, the error is `outcome_unknown`.

**Test.** `test_node_commands_change_both_the_log_and_etcd_or_neither` in `cluster/test_log_identity.py`.

**Cost.** None.
