# client-21: Python aborted at its exit after a cancelled call

**Found by.** A model tester of the clients.

**Symptom.** `FATAL: exception not rethrown` after a cancelled `list_consumers`.

**Cause.** CPython ends a thread that calls back during finalization with `pthread_exit`, and the C function caught that
unwinding.

**Fix.** Both list functions call their callback outside the exception guard.

**Test.** `InterruptedCallerTest.ThreadCanExitInListCallback`.

**Cost.** None.

**Open.** In one of two runs of its script, one process ended with SIGSEGV. The cause is not known.
