# client-3: with TLS, a forked child hung in `connect`

**Found by.** A model tester of the clients.

**Symptom.** The child waited for a global lock of OpenSSL.

**Cause.** Another thread held it at the fork, mostly in OpenSSL's cleanup at the end of a thread.

**Fix.** `fork` waits until no thread of the library is in OpenSSL, and that cleanup runs under the same guard.

**Test.** `TlsForkTest.ForkWaitsForThreadThatUsesOpenSsl`.

**Cost.** `fork` can wait for one step of a handshake.
