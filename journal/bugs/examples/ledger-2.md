# ledger-2: scattered ids expired all others

Found by a model tester (clients and engines). It is a variant of known-32.

**Symptom.** After 8,200 declined bets with random ids, a retry and a new id both got `expired`, permanently.

**Cause.** Each scattered id took one page of the id window, and the lowest page, that of the counter, was evicted.

**Fix.** Once 256 pages are sparse, an id that needs another page is refused before it changes anything, unless it continues a
dense page or 8 of the last 64 requests have ids near it. While no id has recently been refused, every id that release 0.3
accepts is exempt, so a counter with large gaps works as before. The log and the file are unchanged.

**Rejected designs.** A window that counts receipts instead of pages only postpones the failure to a few million ids. A set of
expired ranges either grows without bound, or must merge ranges and then covers the counter.

**Limit.** Ids that ascend through 8,193 pages above the counter are a counter themselves, and move the window.

**Test.** `LedgerTest.ScatteredIdsExpireNoIdOfCounter`, `CounterAdvancesAmongScatteredIds` and
`CounterResumesAfterGapBelowScatteredIds`, which failed without the fix, and `AcceptsEveryIdOfSparseCounterOutOfOrder`.

**Cost.** With 256 sparse pages and a distant id above it, a counter that skips a page or has just changed its instance can get up
to 8 refusals. Those ids succeed when they are submitted again.
