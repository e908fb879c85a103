# engine-1: An engine on a shared log never starts again

Found by a model tester (engines).

**Symptom.** After another writer caused a trim, the tutorial's engine and the RocksDB example failed with `trimmed` on every
instance.

**Cause.** The host advanced the consumer over other writers' commits, while those engines stored the position of their own
last commit.

**Fix.** Each checkpoint record carries the range since the engine's last commit, with a checksum of the prefix. `start` and
`replay_log` skip a range of any consumer of the engine that begins at or before the checkpoint. The field needs no new
format. The tutorial now stores the host's position.

**Mixed releases.** A node of 0.3 drops the range from requests and snapshots. A running host therefore repeats it with each
checkpoint, and the primary records it again if it is missing. A missing range can only cause `trimmed`, never a wrong state.

**Removed consumers.** A range is erased with its consumer. That is no bug: the log retains nothing for a removed consumer, and
the start is refused unless another consumer's range covers the gap.

**Limit.** Hosts and primaries of 0.3 record no range (see upgrade-6). A checkpoint that the log has then passed cannot
be told from an old backup, so it is still refused. The changelog has the upgrade step.

**Test.** `EngineHostTest.RestartsAcrossTrimmedCommitsOnlyIfNoneIsItsOwn`, `EngineHostTest.RecordsSkippedRangeAgainAfterLogHasDroppedIt`.

**Cost.** One more request at each start, and at each checkpoint of an idle engine on a shared log.
