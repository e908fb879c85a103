# engine-1: An engine on a shared log never starts again

Found by a model tester (engines).

**Symptom.** After another writer caused a trim, the tutorial's engine and the RocksDB example failed with `trimmed` on every
instance.

**Cause.** The host advanced the consumer over other writers' commits, while those engines stored the position of their own
last commit.

**Fix.** Each checkpoint record carries the range since the engine's last commit, with a checksum of the prefix. `start` and
`replay_log` skip a range of any consumer of the engine that begins at or before the checkpoint. The field needs no new
format. The tutorial now stores the host's position.

**Limit.** Hosts and nodes of 0.3 record no range. A checkpoint that they have already passed cannot be told from an old
backup, so it is still refused.

**Test.** `EngineHostTest.RestartsAcrossTrimmedCommitsOnlyIfNoneIsItsOwn`.

**Cost.** One more request at each start.
