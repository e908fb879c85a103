# connector-4: A removed primary fails an engine's commits

Found by a model tester (clients and connectors).

**Symptom.** During an outage of etcd, every payout on a shared log failed.

**Cause.** The active instance read only from the primary, which refused readers.

**Fix.** The cursor alternates between the primary and any node while it gets nothing, at doubling intervals from 250 ms.

**Test.** `UntrimmedLogTest.CursorLeavesPrimaryThatServesNothing` pauses the primary, because `rwal node remove` now needs etcd.

**Cost.** None.
