# ledger-2: scattered ids expire all others

A model tester of the clients and engines found it. It is open, and a variant of known-32.

**Symptom.** After 8,200 declined bets with random ids, a retry and a new id both get `expired`.

**Cause.** Each scattered id takes one page of the id window.

**Test.** `ledger-stray-ids-expire-all-ids`.
