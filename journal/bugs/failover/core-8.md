# core-8: an epoch change times out during a progressing transfer

A model tester of the core found it. With 3 Mbit/s, one commit of 4 MB and a restart of the standby, no attempt ever finished.

**Cause.** Only acknowledged batches counted as progress, and the next fence discarded the batch in transit.

**Fix.** An overdue synchronization uses the send progress of its stream, as the stream's own timeout does. The model has no
timeouts, so it is unchanged.

**Test.** `SlowTransferTest.EpochChangeWaitsForABatchThatIsInTransit`.

**Cost.** None.
