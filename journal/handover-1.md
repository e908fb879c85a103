# handover-1: The RocksDB example saves after a verified backup was copied over its files (open)

Found by a model tester (handover), as a variant of [takeover-2](takeover-2.md).

**Symptom.** A backup that had been opened once was copied over the files of a running instance. Each checkpoint succeeded, the log was
trimmed, and the directory no longer opened. Script: `handover-rocksdb-verified-backup-overwrites-files`.

**Cause.** The backup's MANIFEST has a higher number, so the copy left the instance's own unchanged. The check accepted any higher number
in `CURRENT` as a rollover.

**Not fixed.** No fix has been tested yet.
