# takeover-2: The RocksDB example saves into files that were overwritten in place

Found by a model tester (engines and takeovers), as a variant of binding-4.

**Symptom.** After a backup of the same run was copied over its files, an instance kept releasing the log. Its directory no longer opened.

**Cause.** The copy truncated the MANIFEST, and the next flush restored its size around a hole, before the check.

**Fix.** A checkpoint also checks before its flush, and compares the last 4 KiB that it verified with the file.

**Test.** `RocksDbCheckpointTest.FailsAfterItsManifestIsOverwrittenInPlace`, which failed without the fix.

**Limit.** It misses a backup from after the last checkpoint, if RocksDB writes its MANIFEST both before and after the overwrite, and before the next checkpoint.

**Cost.** Four more small reads for each checkpoint.
