# connector-8: A blocking call in a host's callback deadlocks

Found by a model tester (clients and connectors).

**Symptom.** A blocking `confirm_read` in a commit callback never returned.

**Cause.** The check for blocking calls knew only network threads.

**Fix.** The host's blocking calls abort with a message on its own thread.

**Limit.** To destroy the host in a callback still aborts, and the header now says so. A deferred destruction would call an
engine that may no longer exist.

**Test.** `EngineCallsTest.BlockingCallInCallbackAborts`.

**Cost.** None.
