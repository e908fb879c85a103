# operator-9: a cluster that moved beside its running nodes had two primaries

**Found by.** A model tester of the operator's tools.

**How it showed.** The old and the moved cluster confirmed different commits at one lsn, with one etcd and without a bound.

**Cause.** `rwal node add` looked for nodes only at the new addresses, and the background check ignored a later active epoch.

**Fix.** Without a primary, `rwal node add` probes a member's recorded address, and refuses if the node is silent there, or runs there with
the same etcd. A member that starts at an assigned address makes the second check too. A later active epoch in etcd fences a node at its
next check, which bounds the effect of a wrong `--assume-stopped`. A first version refused beside any running original, which also prevented
a test copy with its own etcd. A node shows that it shares the etcd by reporting the assigned address.

**Test.** `RecordMonitorTest.LaterActiveEpochOfTheSameLogFencesTheNode`, and the two tests of a moving member in
`cluster/test_log_identity.py`.

**Cost.** Without a primary, moving a member whose machine is silent needs `--assume-stopped`. A silent previous address, or a running
original with another etcd, delays the member's first start by a few seconds.
