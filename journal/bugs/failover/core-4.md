# core-4: a failing candidate keeps the standby from taking over

A model tester of the core found it. A primary whose large packets were dropped repeated its own epoch change without end, and the
standby never started one.

**Cause.** The ranking of candidates ignored failed attempts, and each attempt restarted the delay of the second candidate.

**Fix.** Heartbeats carry the timeouts of their sender since the last activation. After two, the other member ranks first, and
avoids the failed candidate as its standby. The padded heartbeats of [access-12](access-12.md) also turn this trigger into an
ordinary silent failure. Only the choice of candidate changes; the model permits any.

**Test.** `DroppedFrameTest.StandbyTakesOverFromACandidateThatCannotSendBatches`, whose fault passes all heartbeats.

**Cost.** One heartbeat field, which 0.3 skips.
