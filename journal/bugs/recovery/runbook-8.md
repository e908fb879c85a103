# runbook-8: a failed init makes the archive ambiguous

**Found by.** A model tester (runbook).

**How it showed.** `rwal init` failed at etcd's write, and was repeated. `rwal verify` and `restore` then reported several logs.

**Cause.** The marker precedes the record, and the selection counted the marker of the log that was never created.

**Fix.** The selection ignores a log without a parent or an object if another log of its name has objects. That also covers existing archives.

**Test.** `IgnoresEmptyLogOnlyIfAnotherLogOfItsNameHasObjects`.

**Cost.** None.
