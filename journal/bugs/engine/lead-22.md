# lead-22: `EngineHost::start` hangs at a thread limit

Found by a model tester (leads of other reports).

**Symptom.** With room for two threads, `start` never returned.

**Cause.** The third thread's exception destroyed the driver, which joined a thread that nothing had ended.

**Fix.** The destructor stops the host, and `start` returns `io_error`.

**Test.** `EngineCallsTest.DriverEndsItsThreadsWithoutStop`.

**Cost.** None.
