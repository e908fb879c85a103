# handover-1: The RocksDB example saves after a verified backup was copied over its files

Found by a model tester (handover), as a variant of [takeover-2](takeover-2.md).

**Symptom.** A backup that had been opened once was copied over the files of a running instance. Each checkpoint succeeded, the log was
trimmed, and the directory no longer opened. Script: `handover-rocksdb-verified-backup-overwrites-files`.

**Cause.** The backup's MANIFEST has a higher number, so the copy left the instance's own unchanged. The check accepted any higher number
in `CURRENT` as a rollover.

**Fix.** `CURRENT` must name the MANIFEST that the database reports. At a higher number, a `DB::SetOptions` that changes nothing waits for
the running MANIFEST writes, and the check repeats. After a failed check, the database deletes no files and does not flush when it closes.

**Failed attempts.** With the check alone, closing the database deleted the backup's table file. Polling for the rollover delayed the
failure by 2 s, in which the log trimmed commits that the checkpoint before the copy had released.

**Test.** `RocksDbCheckpointTest.FailsIfCurrentNamesHigherManifestOfBackup`, which failed without the fix, and
`SucceedsIfCurrentNamesManifestOfRunningRollover`.

**Limit.** The copy destroys the last checkpoint, so the commits that it released can still be trimmed. A flush or compaction between the
copy and the next checkpoint can still damage the copied files.

**Cost.** A checkpoint that coincides with a rollover waits for it, and writes an OPTIONS file.
