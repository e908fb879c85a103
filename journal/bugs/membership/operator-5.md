# operator-5: a purged name blocked a cluster's move

**Found by.** A model tester of the operator's tools.

**How it showed.** A new member had the name of a purged node. `rwal node add` without a primary refused it as removed, and no primary could
start.

**Cause.** `rwal node purge` left the name in etcd's `removed_nodes`.

**Fix.** The purge erases it, and the list never refuses a member.

**Test.** `test_member_moves_although_etcd_lists_its_name_as_removed` and `test_node_commands_change_both_the_log_and_etcd_or_neither` in
`cluster/test_log_identity.py`.

**Cost.** None.
