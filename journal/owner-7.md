# One late id makes the wallet refuse all further ids of a counter with large gaps

**Found by.** A model tester of engines, writer names and the wallet. **Open:** no fix has been tried yet.

- Promise: example-engines.md: ids may have gaps and arrive out of order; "a counter that resumes after a gap gets at most 8 refusals"; ledger.cpp:74 means to support a counter with large gaps. New with f9cf1e1.
- Trigger: ids advance by 100,000 (a microsecond clock at 10 transactions/s; by the code, any gap above 65,536). After 256 of them, one new id arrives more than 33,554,432 below the highest.
- Effect: that id and all 500 later ones get `invalid_argument`. By the code it lasts until a restart or a takeover.
- Cause: examples/wallet/ledger.cpp:63 and 75-77: each refusal renews `has_recent_refusal`, which causes the next refusal.
- Script: owner-wallet-late-id-blocks-sparse-counter. Control: 0. Suggested rank 3 (a lasting outage, with unusual ids).
- Repeated in every run (at least 2).
