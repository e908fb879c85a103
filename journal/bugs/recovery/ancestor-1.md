# ancestor-1: a failed `rwal recover` could not be repeated while one object was unreadable

Found by a model tester (part: ancestor).

- **Symptom.** The store answered status 500 for the last data object, or had it in cold storage. `rwal recover` passed it with a warning, wrote its
  marker, and failed on a full file system. The repetition failed with `io_error`.
- **Cause.** `check_still_stopped` loaded the archived state of the unfinished successor, which is the history of its parent.
- **Fix.** A successor that is still unfinished has no objects, so its state is not loaded.
- **Test.** Only the script `ancestor-interrupted-recover-blocked-by-object`, which default CI does not run. The check needs etcd, so it has no unit test.
- **Cost.** None.
