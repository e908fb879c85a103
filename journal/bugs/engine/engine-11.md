# engine-11: A long checkpoint causes a takeover

Found by a model tester (engines).

**Symptom.** A save that blocked `apply_commit` for 7 s got the instance fenced.

**Cause.** One commit timeout was an undocumented limit.

**Fix.** The limit is ten timeouts, as for a commit without an outcome, and the guide states it. Some limit must exist,
because the host cannot tell a long save from one on a hung disk.

**Test.** `EngineLeaseTest.CheckpointThatBlocksApplyKeepsLease`.

**Cost.** A hung save that blocks `apply_commit` delays the takeover by 30 s instead of 3 s.
