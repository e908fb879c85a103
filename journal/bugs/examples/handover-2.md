# handover-2: old stray ids make the wallet refuse a counter that changes to gaps (open)

**Found by.** A model tester (handover). It is a wider trigger of [takeover-4](takeover-4.md), and a regression from the fix of
[takeover-1](takeover-1.md).

**How it shows.** The wallet once accepted 2,048 stray pages far above a dense counter, which later changes to large gaps. From the counter's
2,049th sparse page, it refuses 2,952 of 5,000 payouts with `invalid_argument`. By the code, that ends after 65,536 requests. Nothing is lost.

**Cause.** In `IdAdmission::admit_request`, each dense id below the stray pages keeps `overtaken_score_` at its maximum. The counter's own
sparse pages then count as ids above a counter that is in use.

**Not fixed.** No fix was tried. It was found too late to test another change of this rule, whose earlier changes each caused a new bug. The
earlier fix stays, because that bug expired the counter's ids permanently.

**Test.** `handover-wallet-old-stray-ids-block-counter-with-gaps` in `tests/reproductions`, as an expected failure.

**Fixed** by [the rule that replaced the heuristics](../../wallet-ids.md).
