# client-7: asyncio dropped outcomes at a signal

**Found by.** A model tester of the clients.

**Symptom.** Futures never got an outcome, and `close` hung.

**Cause.** The outcomes were only in a local list when the handler's exception arrived.

**Fix.** The queue keeps them until all futures have them, and the interrupted callback schedules itself again. A future is
registered before its commit is submitted.

**Test.** `test_interruption_of_event_loop_loses_no_outcome`.

**Cost.** None.
