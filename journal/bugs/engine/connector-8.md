# connector-8: A blocking call in a host's callback deadlocks

Found by a model tester (clients and connectors).

**Symptom.** A blocking `confirm_read` in a commit callback never returned. To destroy the host there aborted the process.

**Cause.** The check for blocking calls knew only network threads. The destructor joined the thread that ran the callback.

**Fix.** The host's blocking calls abort with a message on its own thread. In a callback, the destructor ends the host, waits
for the engine's running methods, and lets a new thread delete the rest. `EngineGuard` refuses each later call of the engine,
which may no longer exist.

**Elsewhere.** A callback for an immediate error could destroy the host while `submit_commit` still used it. The call now holds a reference.

**Test.** `EngineCallsTest.BlockingCallInCallbackAborts`, `EngineCallsTest.CallbackMayDestroyHost`.

**Cost.** Such a destruction saves no final checkpoint. Each `submit_commit` changes a reference count.
