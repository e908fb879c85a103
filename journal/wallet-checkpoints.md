# Wallet checkpoints and the id window

**Problem.** At 250,000 transactions/s the wallet must checkpoint to SQLite and remember over 22.5 million ids, with no
pause near the p99 target of 3 ms. The rejected options below were judged on paper, not built.

**Checkpoints.** Copying the ledger stops the engine, and copy-on-write pages would capture unconfirmed results. A second
ledger that follows the log doubles the memory and the reading. Instead, each confirmation appends its 32-byte entry to a
queue, and a thread applies that queue to SQLite: one update for each changed player, and one row for all receipts.

**Id window.** A hash table of 33 million ids either rehashes or is allocated whole, and cannot tell an old id from a new
one. Requiring ids from a counter solves both: receipts are 8 bytes each in pages of 4,096 consecutive ids, and an id
below the first page is too old.

**Measured.** 10 s at 250,000/s on the reference profile with a 1 GB log, on 8 virtual cores with a load average of 13:
all 2,501,344 transactions confirmed, the slowest in 17 ms. The engine thread used 60% of a core, the client's network
thread 52% and the checkpoints 15%. The file had 44 MB, and the audit with 875,057 acknowledged payouts took 0.6 s.

**Failed instances.** The consumer of a dead instance fills a 4 GB log in about 20 s. Removing it keeps commits running,
but after the next trim one SQLite file is the only copy of the balances. That is the operator's decision, so
`--eviction-timeout` is off by default.
