# connector-9: coalescing delayed an outcome beyond its timeout

**Found by.** A model tester of the clients and connectors.

**Symptom.** With `coalescing_interval=50ms`, a commit with a timeout of 20 ms ended after 450 ms.

**Cause.** The coalescer did not know the timeouts of buffered commits.

**Fix.** A commit whose timeout is shorter than the longest configured delay ends the interval.

**Test.** `CoalescerTest.DispatchesAtOnceOnlyIfACommitCouldExpireFirst`.

**Cost.** None.
