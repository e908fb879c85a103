# record-1: the only possible standby waited 30 s for its reseed

**Found by.** A model tester of recorded histories.

**How it showed.** With an archive, a standby that restarted with an empty disk stopped commits for 31 s. Release 0.3 resumed after 1.5 s.

**Cause.** The fix of history-1 made a reseed wait for a checked trim, also while no standby could commit that trim.

**Fix.** A sender without a standby reseeds at once.

**Test.** `ReseedTest.OnlyPossibleStandbyDoesNotWaitForATrim`.

**Cost.** That reseed copies the untrimmed log.
