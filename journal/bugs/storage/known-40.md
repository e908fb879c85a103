# known-40: a failed `io_uring_submit` aborted the node

A model's design review found it by reading.

**Cause.** An assertion on the result.

**Fix.** That write and all later ones use `pwritev2`.

**Test.** `WritesWithoutRingAfterFailedSubmission`.

**Cost.** No polling of flushes until the next start.
