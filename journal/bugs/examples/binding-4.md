# binding-4: The RocksDB example saves into deleted files

Found by a model tester (bindings and connectors).

**Symptom.** After a backup had replaced its directory, a running instance kept releasing the log. Its next start failed with `trimmed`.

**Cause.** `DB::Flush` records its table file in the open MANIFEST, and succeeds if that is unlinked. connector-7 fixed only the wallet.

**Fix.** After the flush, the MANIFEST's path must have at least the size that the database reports, and `CURRENT` must not name an older one.

**Test.** `RocksDbCheckpointTest.FailsAfterBackupHasReplacedItsFiles`, which failed without the fix, and `SucceedsWhileDatabaseReplacesItsManifest`.

**Limit.** It does not detect a deleted table file. See takeover-2 for files that are overwritten in place.

**Cost.** Each checkpoint lists the live files and reads `CURRENT`.
