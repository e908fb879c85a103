# lead-14: a resumed spare reported an old end as the tail

**Found by.** A model tester of the other testers' leads.

**Symptom.** After a pause of 12 s and a partition, readers were at the tail at lsn 1 of 101 for 3 s.

**Cause.** The failure detector moves the arrival times of heartbeats by the node's own pause, and synchronization used them.

**Fix.** The flag of core-2 uses the time at which the heartbeat was sent, also on a resumed primary.

**Test.** `ReaderFaultTest.ResumedSpareReportsNoTail`.

**Cost.** None.
