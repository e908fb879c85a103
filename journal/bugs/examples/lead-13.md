# lead-13: A refused wallet transaction expires other ids

Found by a model tester (leads of other reports).

**Symptom.** A distant id got `log_full`, and all other ids were then `expired`.

**Cause.** The window moved at the execution, and a revert did not move it back.

**Fix.** Only a confirmation moves the window, and a revert restores the highest id.

**Test.** `LedgerTest.RevertedTransactionMovesNeitherFullWindowNorHighestId`, whose id is within the bound of known-32.

**Cost.** One more lookup for each transaction.
