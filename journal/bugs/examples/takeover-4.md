# takeover-4: late ids make the wallet refuse a counter whose gaps have grown (open)

**Found by.** A model tester of the fixes to engines and the wallet. The fix of [owner-5](owner-5.md) caused it.

**How it shows.** A counter was dense, and then has large gaps. 50 ids of the dense range arrive over 16,777,216 ids and 2,048 pages late.
The wallet refuses 8,654 of the next 12,000 payouts with `invalid_argument`, and then continues. Nothing is lost or paid twice.

**Cause.** More than 16 such ids count as a dense counter in use below a clock. Each one then protects it for 256 requests, up to 65,536.

**Not fixed.** The first requests of a real counter below stray ids are the same sequence, so any threshold only moves the case. No other
threshold was tried. The fix of owner-5 stays, because that bug expired the counter's ids permanently, and this refusal ends by itself or at a
takeover.

**Test.** `takeover-wallet-late-ids-block-counter-with-gaps` in `tests/reproductions`, as an expected failure.

**Fixed** by [the rule that replaced the heuristics](../../wallet-ids.md).
