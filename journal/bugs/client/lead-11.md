# lead-11: an applied checkpoint failed with `permission_denied`

**Found by.** A model tester of the other testers' leads.

**Symptom.** It happened beside a forbidden call that had timed out.

**Cause.** The client attributed a rejected connection to its only remaining change.

**Fix.** It counts every unanswered request of the connection, also queries and expired calls, and reports `outcome_unknown` if
there are several.

**Test.** `RequestSessionTest.RejectionIsNoRefusalAfterExpiredChange`.

**Cost.** None.
