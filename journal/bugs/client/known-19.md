# known-19: a crash at exit after OpenSSL has shut down

Recorded in `ci-time.md`, where it happened once, and listed by a model tester (records).

**Decision.** `OpenSslGuard` has fixed it. OpenSSL's shutdown waits for the library's running calls, and later ones fail with `unavailable`.
A model tester's program initialized OpenSSL before its first `Client`, and exited with commits in flight, during handshakes, and with slow exit
handlers. It had no crash or hang in 1,104 exits on release 0.3, nor in 468 on the current code, with `MALLOC_PERTURB_`.
A certificate reload or a failover during the exit was not tried.
