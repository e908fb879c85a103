# client-10: `rwal` aborts if standard error cannot be written

A model tester of the clients found it. With standard error on a full file system, commands ended with SIGABRT, and `append`
omitted outcomes.

**Cause.** `fmt::print` throws after a failed write, also inside the handler of that exception.

**Fix.** The program's standard error stream discards what it cannot write, which covers every diagnostic.

**Test.** `test_append_continues_if_standard_error_is_full`.

**Cost.** None.
