# client-15: a failing C call in an exit handler freed memory twice

**Found by.** A model tester of the clients.

**Symptom.** SIGABRT with `double free detected`.

**Cause.** `exit` had destroyed the `thread_local` string of the last error.

**Fix.** Messages are in buffers without a destructor. `send_commits` used other `thread_local` buffers, and now leaves the
sending to the network thread once they are gone.

**Test.** `InterruptedCallerTest.CallCanFailWhileItsThreadExits`.

**Cost.** The C API truncates a message after 4,095 bytes.
