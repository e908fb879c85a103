# failover-6: a path that drops only jumbo frames goes unreported

A model tester of the fixes of failover and the clients found it. With an MTU of 9,000 and a path limit of 8,950, status had
`can_fail_over`.

**Cause.** The first fix of [access-12](access-12.md) padded heartbeats to 1,500 bytes.

**Fix.** The padding follows the largest TCP segment of the path.

**Test.** `HeartbeatPaddingTest`.

**Cost.** See access-12.
