# The wallet's rule for ids

**Problem.** The wallet remembered the highest 8,193 pages of ids, so stray ids or a second counter moved the window above the real counter.
Heuristics that guessed which ids were stray took five rounds of fixes, and still refused up to 65,536 valid requests (takeover-4, handover-2).

The options were judged on paper, and only the last was built.

| Option | Decision |
|---|---|
| A window for each counter, named by the id's high bits | Rejected. Existing game servers name no counter, so their stray ids would still expire the others. |
| The highest 33 million receipts, instead of pages | Rejected. A second counter still takes over, only later. |
| Every used id, exactly and forever | Rejected. Ids from a clock need one range each: about 2 MB/s at 40,000/s. |
| Receipts expire by age, and their ids move into a bounded set of ranges | Chosen |

The set errs in one direction: it can contain an unused id, and never lacks a used one. So no retry is paid twice, and instances need not agree on it.
When it is full it fills the narrowest gaps, which are those inside a counter's past. The gap ahead of each counter is among the widest.

Pages shrank from 4,096 to 256 ids, so that 131,072 scattered ids fit in the window instead of 8,192.

The file keeps `window_start_id` above every expired id, and the set has its own checksum, which includes the checkpoint's. Release 0.4 therefore
reads the file safely. After it has written, or after damage to the set, every id below `window_start_id` counts as expired.

**Changed tests.** The unit tests and the script variant that required a refusal of stray ids are gone, because no unused id is refused.
`IdWindowTest` now fails at any such refusal.

**A racy test.** `test_audit_checks_payouts_whose_receipts_have_expired` exceeded the window by 500 pages, all in its last group of requests. The wallet counts confirmed requests only at every 128th
pending one, so on a busy machine none of them had been counted, and the retry got its original receipt, which is a right answer. The test now exceeds the window by one more group, and checks every balance.
