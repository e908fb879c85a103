# reader-1: a reader failed after it had returned its whole range

**Found by.** A model developer, by reading the client.

**How it showed.** In a unit test, a reader that had passed `to_lsn` reported `trimmed` once the next lsn was trimmed. While its node was down, it was
not at the tail, so `read_commits` gave `unavailable`. `is_finished` became false again with the error.

**Cause.** The session subscribed again at `to_lsn + 1` after each failed connection, and reported that subscription's errors.

**Fix.** Once its start is known and it has passed `to_lsn`, the session is at the tail and needs no node.

**Test.** `ReaderSessionTest.StaysAtTailAfterToLsnWhenLaterCommitsAreTrimmed` and `NeedsNoNodeAfterToLsn`.

**Cost.** None.
