# ledger-1: the audit reports a false loss

A model tester of the clients and engines found it. It is open.

**Symptom.** While the acknowledgment file grows, `rwal-wallet audit` reports confirmed payouts as lost.

**Cause.** The audit determines the log's end before it reads the file.

**Test.** `ledger-audit-reports-false-loss`.
