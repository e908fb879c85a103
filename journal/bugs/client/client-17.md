# client-17: a reader without memory aborted the process

**Found by.** A model tester of the clients.

**Symptom.** `std::bad_alloc` under `RLIMIT_DATA`.

**Cause.** The network thread did not handle a failed allocation of a frame.

**Fix.** That connection fails with `overloaded`, and the reader continues later. Small allocations of the network thread can
still end the process.

**Test.** `InterruptedCallerTest.NetworkThreadWithoutMemoryForFrameLosesNoCommit`.

**Cost.** None.
