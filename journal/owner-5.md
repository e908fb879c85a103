# Ascending stray ids still take the wallet's window from the counter

**Found by.** A model tester of engines, writer names and the wallet. **Open:** no fix has been tried yet.

- Promise: example-engines.md: "Scattered ids, such as random ones, cannot take the window from the counter." The third listed exception admits these ids, so the limit is incomplete rather than miscoded.
- Trigger: one game server takes ids from a microsecond clock (below 2^39, gaps of 10,000), beside ten times as many ids of the counter.
- Effect: all 9,000 stray ids are accepted, and then each id of the counter fails with `expired`, for all game servers. At 100 stray requests/s that takes 82 s. No data is lost.
- Cause: examples/wallet/ledger.cpp:77 accepts each id at or above `highest_id_ - kIdWindowSize`, and each stray id raises `highest_id_`. Lines 83-87 would also count the stray ids as neighbors. `confirm_transaction` evicts the lowest page even if it is dense and in use.
- Script: owner-wallet-ascending-ids-expire-counter. Control: 0. Suggested rank 3.
- Repeated in every run (at least 2).
