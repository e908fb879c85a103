# ledger-1: the audit reported a false loss

Found by a model tester (clients and engines).

**Symptom.** While the acknowledgment file grew, `rwal-wallet audit` reported confirmed payouts as lost.

**Cause.** The audit determined the log's end before it read the file.

**Fix.** It reads every file first. A last line without a line break gets what the file has received for it by the end of the
replay. Its payout was confirmed before the line began, so the replay includes it.

**Limit.** A line that is still incomplete then is checked as it stands, as engine-4 requires, and the error says so.

**Test.** `test_audit_finds_payouts_that_are_acknowledged_while_it_runs`, which failed without the fix.

**Cost.** The audit holds the files in memory.
