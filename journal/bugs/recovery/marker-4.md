# marker-4: after an expiry, a store without index keys seemed empty

Found by a model tester (part: marker).

- **Symptom.** `verify` and `restore` found no batch in a copy of the store without its empty objects, and `rwal init` accepted it.
- **Cause.** The search for unindexed objects started at the log's first batch, which had expired.
- **Fix.** If objects follow a missing one, the search continues from the expiry that the last header states. `rwal init` refuses any data object with
  a commit.
- **Test.** `ArchiveRestoreTest.FindsTheUnindexedObjectsAfterAnExpiry`.
- **Cost.** In such a store, each header is read twice.
