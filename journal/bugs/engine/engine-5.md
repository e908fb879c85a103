# engine-5: A current instance is evicted

Found by a model tester (engines).

**Symptom.** A backup's consumer held over half of the log, and `eviction_timeout` was below `checkpoint_interval`. One
running instance removed the consumer of the other.

**Cause.** An instance saved on request only if its own consumer lagged, but evicted whenever any consumer lagged.

**Fix.** A stall counts only while the log lists that consumer as lagging, which is exactly when it asks the instance for a
checkpoint. No other code removes a consumer without an operator.

**Test.** `CheckpointPolicyTest.CountsStallOnlyWhileLogRequestsCheckpointOfThatConsumer`. The simulator's instances now use
the log's list too, and a deadlocked instance's last checkpoint must succeed: `trimmed` is no longer accepted.

**Cost.** A dead instance keeps its consumer until that consumer itself retains half of the log.
