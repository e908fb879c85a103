# lead-33: concurrent asyncio calls exceeded their timeout

**Found by.** A model tester of the other testers' leads.

**Symptom.** 400 calls with `timeout=1` took 7 s in an outage.

**Cause.** The wait for a worker thread did not count.

**Fix.** It counts, and ends with `unavailable`.

**Test.** `test_asyncio_call_times_out_while_it_waits_for_a_worker`.

**Cost.** None.
