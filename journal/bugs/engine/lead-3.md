# lead-3: A delayed eviction removes the engine's last consumer

Found by a model tester (leads of other reports).

**Symptom.** An old request removed the consumer of the only current instance, and its payout was trimmed.

**Cause.** The removal was unconditional.

**Fix.** An eviction names the lsn at which the consumer stalled. The primary refuses it if the consumer has moved, or the
engine has none above it.

**Test.** `EngineHostTest.EvictionRemovesNeitherAdvancedNorLastConsumer`.

**Cost.** None.
