# A damaged object body was recycled

Found by a model tester (part: known).

**Symptom.** One byte of a verified object changed. The nodes recycled their three good copies, and status showed nothing.

**Cause.** The check read only headers, and recycling asked whether some check had succeeded, not how far or how recently.

**Fix.** The primary names a checker and a position. The checker downloads and verifies those objects, up to 32 at once, follows the
recorded chain through them, and reports the checked prefix. Every trim of archived commits ends within that prefix. Nodes request the check
by segment use, for what precedes the newest half of their capacity.

Checked commits are recycled at once. Keeping them until space runs low would need either a result that stays valid for hours, or repeated
downloads and an outage tolerance of an eighth of the budget. The other causes of a trim use the same limit: low space, late prewriting, a
reseed and the override. A reseed now waits for its trim, which would otherwise overtake it.

**Test.** `ArchiveChainTest.CheckFindsDamageBehindAnIntactHeader` and the other tests in `recycling_check_test.cpp`.

**Cost.** A second download of each object. The live log keeps about half of `log_budget` instead of seven eighths, and commits survive an
outage for about 40% of the budget instead of nearly all of it. A catch-up runs at full speed from a third of the budget on, not from two
thirds. A member that prewrites too slowly waits for a check before it reuses segments.
