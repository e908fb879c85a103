# wallet-7: a wallet of release 0.3 that follows a newer one

A model developer ran this lead. It is no bug of the newer release.

**Run.** An instance of 0.3 followed a newer one through retries, a reused id, a distant id and lower ids after it, with takeovers
in both directions. All balances were right, no id was paid twice, and the audits of both releases accepted both files.

**What remains.** The follower of 0.3 has known-32: after a distant id it discards the lower receipts. If it takes over, it refuses
those ids as `expired`. So does a newer release on its file, which must, because the receipts may be gone. A copy of the newer
instance's file serves them. The manual's page on upgrades says so.
