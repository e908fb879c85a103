# owner-5: ascending stray ids took the wallet's window from the counter

**Found by.** A model tester of engines, writer names and the wallet.

**How it showed.** One game server took its ids from a microsecond clock. After about 8,200 of them, each id of the shared counter failed
with `expired`.

**Cause.** The rule of [ledger-2](ledger-2.md) took every ascending sequence for the counter, although a dense counter was in use below it.

**Fix.** While a dense counter continues 2,048 sparse pages below other ids, `IdAdmission` refuses new pages that far above it. It only
refuses, so deduplication, the log and the file are unchanged.

**Failed attempt.** A first version protected the counter for 65,536 requests after any 8 ids that continued a dense page far below other
ids. The property test found a counter with changing gaps that was blocked by its own late ids. The protection is now proportional to the
number of such ids.

**Limit.** With bounded memory the wallet cannot serve two diverging sequences, and the ids alone do not always tell which is the counter.
The higher one wins if it is dense too, if the lower one is not dense, or if the lower one is idle for 65,536 requests. Refusing these would
block a counter that jumps, or one with large gaps whose game server was paused.

**Test.** `IdWindowTest.StrayIdsNeitherExpireNorBlockDenseCounter` and `LedgerTest.AcceptsSparseCounterAfterDenseCounterHasStopped`, which
failed without the fix.

**Cost.** If game servers switch one by one from a dense counter to distant ids with large gaps, the new ids are refused after 2,048 pages,
until the old counter has been idle for up to 65,536 requests or another instance takes over.
