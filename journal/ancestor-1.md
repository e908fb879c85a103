# ancestor-1: a failed `rwal recover` could not be repeated while one object was unreadable

Found by a model tester (part: ancestor).

- **Symptom.** The store answered status 500 for the last data object, or had it in cold storage. `rwal recover` passed it with a warning, wrote its
  marker, and failed on a full file system. The repetition failed with `io_error`.
- **Cause.** `check_still_stopped` loaded the archived state of the unfinished successor, which is the history of its parent.
- **Open.** No fix was tried.
