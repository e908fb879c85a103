# binding-1: short stalls made the log forget unknown outcomes of writers that stayed connected

**Found by.** A model tester of the bindings and connectors.

**How it showed.** A process had 10,000 writers, and the primary paused three times for 3 s. `resolve_commit` then gave `expired` for 565 of
1,478 sampled commits, all of which were in the log.

**Cause.** Each unknown outcome leaves a generation that only `resolve_commit` needs. From 28,672 generations on, the primary forgets those
without a minimum age.

**Fix.** A writer's next opening already returns the final state of that generation. The client keeps it in `GenerationCache`, and uses it if
the log answers `expired`. The log answers first, so its check of the branch still applies.

**Open.** Another client still gets `expired` (`--other-client`). Nothing tells the log that an outcome will not be asked for again, so each
stall adds one generation for each writer, and no bounded table keeps them all. Two ways to keep them longer were examined and not built.
A minimum age makes the primary refuse every reopening, and thus the commits, until that age has passed. A larger table does not fit the space
that nodes reserve for a snapshot, and a node of 0.3 would expire its entries anyway.

**Test.** `ClientFaultTest.ResolvesOwnCommitsAfterRepeatedStallsFillTheWriterTable`, which failed without the fix, and `GenerationCacheTest`.

**Cost.** A client keeps up to 262,144 generations and runs, which is about 25 MB at most.
