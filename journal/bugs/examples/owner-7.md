# owner-7: one late id made the wallet refuse all further ids of a counter with large gaps

**Found by.** A model tester of engines, writer names and the wallet.

**How it showed.** Ids advanced by 100,000. After one id that was 40 s late, all 500 later ones got `invalid_argument`.

**Cause.** The rule of [ledger-2](ledger-2.md) counted all sparse pages, also the counter's own, and each refusal caused the next one. It
measured lateness from the highest id, so one stray id had the same effect.

**Fix.** `IdAdmission` counts only the sparse pages above the 8th lowest of the last 64 ids. No rule depends on an earlier refusal. Ids in
the highest 16 sparse pages are never scattered, and neighbors are also measured in pages, so a counter with any gaps is recognized.

**Test.** `LedgerTest.LateIdsCauseNoRefusalOfSparseCounter`, `SparseCounterContinuesBelowScatteredIds` and
`IdWindowTest.AcceptsEveryIdOfCounterWithAnyGapsAndLateIds`, which failed without the fix. The last one compares the ledger with a model that
forgets no receipt. CI runs 6 seeds, and one run of 200 passed.

**Cost.** The limit is 2,048 sparse pages instead of 256, so that ids can arrive that far out of order. Random ids thus take more of the
window: 2,586 of 8,193 pages in the script of owner-5.
