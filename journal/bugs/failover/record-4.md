# record-4: a primary and a fenced spare never formed a pair

**Found by.** A model tester of recorded histories.

**How it showed.** A standby fenced a spare that was over 16 MiB behind, and was then lost. The primary and the spare stayed connected,
and nothing was confirmed again.

**Cause.** The primary waited for the spare to catch up, and the spare accepted no stream below its fence.

**Fix.** If no partner has caught up, the primary selects one that is fenced above the active epoch. It catches up in the epoch change.
The same selection applies if the standby is stalled.

**Test.** `FencedSpareTest`.

**Cost.** None.
