# archive-16: upgraded nodes trusted the start of a member of release 0.3

Found by a model's reading of the fix for branch-2.

- **Symptom.** After a restore at another site, an old site with mixed releases and no access to the store confirmed commits again.
- **Cause.** A started member replaced a node's own read of the supersession mark, but release 0.3 starts without that read.
- **Fix.** `allow_start_without_archive` is a shared setting, and only a member that sends `false` counts.
- **Test.** `RecordMonitorTest.OnlyAStartedMemberWithAnArchiveReplacesTheOwnReadOfTheMark`.
- **Cost.** If both members restart during the upgrade, the upgraded one needs its own access to the store. Nodes that differ in that setting
  report `settings_differ`. Two members of release 0.3 still start without the mark.
