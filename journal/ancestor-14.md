# ancestor-14: a lost object made a restore drop the node removals of later objects

Found by a model tester (part: ancestor).

- **Symptom.** A data object after the last snapshot was deleted. `rwal restore --to-lsn` before it exited with 0 and no warning, and lacked the
  removal in a later, intact object.
- **Cause.** `load_last_readable_state` stops at the first loss, and does not report it.
- **Open.** No fix was tried.
