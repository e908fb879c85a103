# known-12: an lsn of a drill or a replaced log is accepted (open)

**Found by.** A model tester of the recorded bugs.

**How it showed.** A read and a checkpoint at another history's lsn, without a `log_id`, succeed.

**Cause.** Nothing records these histories in the log: a drill must change nothing in its source, and `rwal init` follows the loss of every
trace of the old log.

**Fix.** None is possible for such calls. The request and the log's state are the same, byte for byte, as for a valid lsn of this log, so a
refusal would also refuse every program that stores only an lsn. A position with its `log_id` is checked.

**Test.** `known-bare-lsn-of-drill` and `known-bare-lsn-of-replaced-log` in `tests/reproductions` still show it.
