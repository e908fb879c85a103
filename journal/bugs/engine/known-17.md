# known-17: Another writer starves a pipelined engine

Found by the simulator, and shown on real processes by a model tester (recorded bugs).

**Symptom.** Beside 50 commits/s of another writer, with flushes of 10 ms, a pipelined engine with the default, empty
`commit_prefix` confirmed none of 10,000 commits.

**Cause.** The engine has computed each commit without the other writer's preceding one, so the host must fail it and reset.
The recovery takes about five round trips, and the next conflict had arrived by then.

**Fix.** The reset after a conflict reserves the prefix for six times the previous recovery, from 250 ms to 1 s. The primary
delays other writers' commits with that prefix until then, each for at most half of its timeout. An engine without calls
reserves nothing. The script now confirms about 8,800 commits.

**Rejected.** The host alone cannot fix it: a confirmation after a conflict would reveal a result that a replay does not
give. To refuse the empty prefix or the other writers' commits would break working programs.

**Test.** `EngineCallsTest.PipelinedCommitOvertakesConflictingCommitAfterReset`, `PrefixReservationsTest`,
`HostCoreTest.ReservesPrefixOnlyAfterConflictOfPipelinedEngineInUse`.

**Cost.** Such commits of other writers wait for up to 1 s, so a writer that waits for each one makes only a few per second.
`OpenWriter` has a new field, which a primary of 0.3 ignores.

**Limit.** The engine still fails the commits of one recovery in each reservation. A writer whose timeout is below two
reservations shortens them. Of two pipelined engines with overlapping prefixes, only one has a reservation at a time.

**Simulation.** Its last phase still stops the commits that conflict with a pipelined engine. With them, 1 of 3,400 seeds had no
progress within the limit. Its trace shows conflicts about every 100 ms and repeated resets; the cause was not established.
A later run of seeds 1 to 3,000 with them, built with Clang, had no failure. On real processes, a short timeout of the other writer still
starves the engine, which is engine-22. The simulated writers use such timeouts too, so the exemption stays.
