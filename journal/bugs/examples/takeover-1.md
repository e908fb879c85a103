# takeover-1: occasional ascending stray ids still expired the wallet's counter

**Found by.** A model tester of the fixes to engines and the wallet. It is a gap in the fix of [owner-5](owner-5.md).

**How it showed.** A job submitted clock ids after each 75,000 ids of the counter. None was refused, and the counter's ids then expired.

**Cause.** The counter counted as overtaken only by the latest id that needed a page. Its own next page replaced that id, so its protection ended.

**Fix.** It is compared with the highest id of the ledger.

**Test.** `LedgerTest.RefusesAscendingIdAfterLongRunOfCounterAlone`, which failed without the fix.

**Cost.** If 2,048 stray pages lie above a dense counter and it jumps past them, its ids are refused for 65,536 requests or until a takeover.
