# access-7: idle connections took the wallet's descriptors

**Found by.** A model tester of certificates and access.

**How it showed.** With 1,100 idle connections the wallet could not read its deny list, and a revoked game server kept transacting.

**Cause.** The wallet accepted connections without a limit.

**Fix.** Accepted connections leave 128 descriptors free. Unfinished handshakes get at most half of the descriptors, and at most 1,024;
beyond that the oldest is closed.

**Test.** `test_idle_connections_leave_the_wallet_descriptors_for_game_servers_and_the_deny_list` in `cluster/test_access_limits.py`.

**Cost.** None.
