# engine-12: Failing reads keep the lease

Found by a model tester (engines).

**Symptom.** A pipelined engine retried `confirm_read` without `keep_active`, and no follower took over.

**Cause.** Every call of the loop counted as progress.

**Fix.** A commit or read counts only while it waits and if it succeeds. The guide's retry now includes `keep_active`.

**Rejected design.** If a failed `confirm_read` discarded the changes itself, a second call could confirm a value that was
read before the discard.

**Test.** `EngineLeaseTest.FailingCallsDoNotRenewLease`.

**Cost.** None.
