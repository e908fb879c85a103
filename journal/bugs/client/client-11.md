# client-11: a timed-out removal deleted the re-created consumer

**Found by.** A model tester of the clients.

**Symptom.** `remove_consumer` timed out in a partition. The consumer was removed and created again, vanished seconds later, and
its commits were trimmed.

**Cause.** The kernel retransmitted the request on the closed connection, and nothing limited how late the primary applied it.

**Fix.** Each answer to `WatchTopology` has the node's monotonic time. The client converts the deadline of a change to that clock,
rounding down by the answer's delay, and the primary applies no copy that arrives later. A call reports `outcome_unknown` early
only if no copy can still apply. A sequence number for each client was rejected: it does not cover a repetition by another
process, such as a second `rwal` command.

**Elsewhere.** The deadline covers every request that changes state, and opens of a name (client-2).

**Test.** `ClientFaultTest.IgnoresChangeThatArrivesAfterItsTimeout`,
`RequestSessionTest.HoldsUnknownOutcomeWhileEarlierCopyCanBeApplied`.

**Cost.** Two optional fields. Both the client and the primary need this release. The bound relies on the rates of two monotonic
clocks, not on their values.
