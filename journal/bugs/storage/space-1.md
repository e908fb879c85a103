# space-1: checkpoints on a full log blocked `resolve`

A developer, by reading, suspected it, and a unit test reproduced the lack of space.

**Cause.** Control records could use half of the extra segments, which is one at the default budget. A compaction can need two
closed ones.

**Fix.** They use all extra space except the last 13 MiB.

**Test.** `ControlReserveTest`.

**Cost.** Less extra space can remain for restarts.
