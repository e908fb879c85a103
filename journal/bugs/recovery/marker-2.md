# marker-2: without index keys, one lost object ended the history

Found by a model tester (part: marker).

- **Symptom.** In a store without index keys that had lost one data object, `verify` reported an intact history through the preceding one, and
  `restore` reused the later lsns.
- **Cause.** The search for unindexed objects ignored those that do not continue the chain, because concurrent uploads leave such objects too.
- **Fix.** They now show a loss if one of them holds an archive record beyond the end of the chain, or if there are more than an uploader may leave
  unrecorded. A second listing excludes an upload during the first. `rwal restore` then names the `--to-lsn` that omits them, as it now does for a
  missing or damaged last object. Without such evidence the store equals one that a crash leaves, so the command continues and prints the objects that
  it omits. `rwal init` refuses both stores.
- **Rejected.** Refusing every such store would fail `verify` beside a busy log, and the usual restore after a crash under load.
- **Test.** `ArchiveRestoreTest.MissingUnindexedObjectIsALossOnlyIfTheLogHasRecordedIt` and `...IfTooManyFollowIt`.
- **Cost.** If objects follow a missing one, a command downloads chunks of them until it finds an archive record.
