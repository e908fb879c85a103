# engine-4: The audit skips a last line without a line break

Found by a model tester (engines).

**Symptom.** `audit` exited with 0 for a payout that was never made.

**Cause.** It dropped such a line silently, for the sake of a killed `bench`.

**Fix.** It checks every line. If the last one fails and has no line break, the error says so.

**Test.** `LedgerTest.RejectsLostAlteredOrMalformedAcknowledgment`.

**Cost.** A partial line of a killed process must be deleted before the audit.
