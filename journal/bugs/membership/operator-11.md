# operator-11: old node records replaced working addresses

**Found by.** A model tester of the operator's tools.

**How it showed.** After a recovery onto new machines, a partition of 2 s disconnected two nodes permanently.

**Cause.** A node with an empty disk took each record that it replayed after its first tick for a new one.

**Fix.** A record replaces an address only after the node's state has reached an epoch whose members run.

**Test.** `PeerAddressTest.OnlyARecordAfterTheReplayReplacesAnAddress`.

**Cost.** None.
