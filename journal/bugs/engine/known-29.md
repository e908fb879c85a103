# known-29: The consumer of a lost instance fills a log without an archive

Recorded by the simulator, and listed by a model tester (records).

**Decision.** This is no bug. The consumer states that the instance's checkpoint needs those commits, and without an archive
the log has their only copy. To release them by default would make that checkpoint unusable, and could leave one disk with the
only copy of the state. The log keeps its data instead, and refuses commits explicitly with `log_full`.

Before that, status reports the missing instance and names the consumer. An archive, `eviction_timeout`, a restart of the
instance or `rwal consumer remove` each prevents or ends the refusals.

**Test.** `EngineHostTest.EvictsOnlyConsumersOfOwnInstances`, and the last phase of the engine simulation, which requires the
eviction or the restart of a deadlocked instance to keep the engine running.
