# known-43: a forked child kept its parent's connections, and `next(reader)` can drop a commit

**Found by.** A model tester of the known issues.

**Symptom.** A killed client stayed connected while its child ran. A Python loop around `next(reader)` lost a commit at a signal.

**Cause.** The child inherited the sockets. CPython runs a signal handler right after the built-in `next` returns, and its
exception discards the returned value.

**Fix.** Each child of `fork` closes the library's outgoing sockets. The second part is a property of the interpreter, which `docs/clients.md` states: the exception arises in the caller's
frame after the reader has returned, so the reader cannot tell it from one that arrives after the commit was stored. `for` loops
and `read_commits` have no such point.

**Failed attempt.** A prototype returned a commit again if it was freed while the caller was still at the same instruction. A C
function that consumes the commit looks the same: three calls of `next` on a `map` over the reader gave lsns 1, 1, 1. A repeated
commit is worse. CPython's own `range` iterator has the same loss: with the script's loop it dropped 503 values at 506 signals.

**Second attempt.** To exclude C consumers, a prototype read the caller's bytecode, and repeated a commit only for a direct `next(NAME)` on the
reader itself. On a stand-in iterator it repeated nothing wrongly, but the script's loop still lost 15 values at 636 signals, against 83 at 178
before. `next(self.reader)` and `next` on an `enumerate` kept losing values, and each call took three times as long. It was dropped. The loss is in the
interpreter, between its return from `next` and the caller's next instruction.

**Test.** `test_forked_child_keeps_no_connection_of_its_parent`.

**Cost.** One `fstat` for each new connection.
