# engine-10: `stop` reports confirmed commits as unknown

Found by a model tester (engines).

**Symptom.** After one commit of another writer, all 100 pending callbacks got `outcome_unknown`.

**Cause.** An ended host made no further read.

**Fix.** `stop` closes admission, and still reads what precedes the confirmed commits. Any other end does not.

**Test.** `HostCoreTest.StopReadsCommitsOfOtherWritersBeforeConfirmedOnes`.

**Cost.** None.
