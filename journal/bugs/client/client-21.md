# client-21: Python crashed at its exit after a cancelled call

**Found by.** A model tester of the clients.

**Symptom.** `FATAL: exception not rethrown`, or SIGSEGV, after a cancelled `list_consumers`.

**Cause.** The abandoned call called back into Python. During finalization, CPython ends such a thread with `pthread_exit`, and
the C function caught that unwinding. After finalization there is no interpreter: the backtrace is `rwal_list_consumers`,
libffi's closure, `PyThreadState_New`.

**Failed attempt.** Calling the callback outside the exception guard removed only the abort. That change remains for other callers.

**Fix.** The package passes no callback to the library. `rwal_copy_consumers` and `rwal_copy_lagging_consumers` fill an array.

**Test.** `test_call_that_is_answered_after_finalization_does_not_crash` holds the process in an exit handler until the answer has
arrived, and got SIGSEGV without the fix. `InterruptedCallerTest.ThreadCanExitInListCallback` covers the abort.

**Cost.** Two more C functions, and a temporary array of 272 KiB for each call.
