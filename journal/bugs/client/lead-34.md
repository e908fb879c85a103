# lead-34: each Python writer held a file descriptor

**Found by.** A model tester of the other testers' leads.

**Symptom.** Writer 1,008 got `io_error` under a limit of 1,024.

**Cause.** Each writer kept its own completion queue.

**Fix.** The blocking writers of a client share their idle queues, and the asyncio writers of an event loop share one.

**Test.** `test_writers_need_no_file_descriptors`.

**Cost.** None.
