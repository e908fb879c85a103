# known-43: a forked child kept its parent's connections, and `next(reader)` can drop a commit

**Found by.** A model tester of the known issues.

**Symptom.** A killed client stayed connected while its child ran. A Python loop around `next(reader)` lost a commit at a signal.

**Cause.** The child inherited the sockets. CPython runs a signal handler right after the built-in `next` returns, and its
exception discards the returned value.

**Fix.** Each child of `fork` closes the library's outgoing sockets. The second part is open: the exception arises in the caller's
frame after the reader has returned, so the reader cannot tell it from one that arrives after the commit was stored. `for` loops
and `read_commits` have no such point.

**Test.** `test_forked_child_keeps_no_connection_of_its_parent`.

**Cost.** One `fstat` for each new connection.
