# engine-2: A damaged wallet checkpoint is accepted

Found by a model tester (engines).

**Symptom.** After one flipped bit in a receipt or in the lsn, `seed` and `audit` succeeded, and a payout was paid twice or
skipped.

**Cause.** Only the balances were checked, against each other.

**Fix.** One checksum covers the position, the window, the accounts and the receipts. It is a sum of hashes, which each
checkpoint updates from its entries, so a later checkpoint never approves damaged rows. A file of an earlier release gets it
when an instance first opens it. The RocksDB example has RocksDB's checksums.

**Test.** `DamagedDatabaseTest`, with each kind of damage; `DatabaseTest.UpgradeKeepsWindowAndReceiptsOfFileWithoutChecksum`.

**Cost.** The wallet of 0.3 cannot write an upgraded file. Damage from before the upgrade is not detected.
