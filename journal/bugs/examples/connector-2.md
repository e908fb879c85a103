# connector-2: game servers paid in another log's wallet

**Found by.** A model tester of the clients and connectors.

**How it showed.** During an outage, a wallet of another log took over the published address, and acknowledged production's payouts.

**Cause.** The wallet's protocol did not identify the log.

**Fix.** A game server's first request names its `log_id`, and the wallet of another log closes the connection. A wallet of 0.3 answers that
request with an error that the game server ignores, so both sides must be upgraded for the check.

**Test.** `test_wallet_of_another_log_executes_nothing_for_a_game_server` in `cluster/test_log_identity.py`.

**Cost.** None.
