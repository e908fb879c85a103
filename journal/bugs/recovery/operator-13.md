# operator-13: a restore after a gap dropped consumers and the format

Found by a model tester of the operator's tools, and as archive-7 by that of the archive.

- **Symptom.** A restore into the first part of an archive that was added later had no consumer and `format_version` 2.
- **Cause.** The snapshot that follows a gap is that of the live log's end, so an earlier point was replayed across the gap.
- **Fix.** The next snapshot supplies the format, the consumers, engines, nodes, epochs and lineage. A consumer without a
  checkpoint after the gap starts at the gap's end, which it had certainly passed.
- **Elsewhere.** The snapshot of an expiry comes from the same function.
- **Test.** `TakesTheMetadataOfAGapFromTheNextSnapshot` in `tests/unit/recovery/archive_restore_test.cpp`.
- **Cost.** A consumer that was created between the point and that snapshot is restored too.
