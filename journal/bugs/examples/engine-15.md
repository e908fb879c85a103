# engine-15: The wallet gives almost no results under overload

Found by a model tester (engines).

**Symptom.** With 2,500 requests/s on disks for 900/s, game servers got 3,405 results for 23,260 commits, and no refusal.

**Cause.** The client closed its connection at each refusal, which discarded the results in flight, and then sent its oldest
requests first.

**Fix.** The client retries a refusal on the same connection. It keeps in flight what the wallet has answered in a sixth of
the timeout, and refuses a waiting request whose remaining time is too short for the current latency. That needs no change of
the protocol.

**Test.** `test_overload_gives_results_at_disk_rate_and_refuses_other_requests`.

**Cost.** A burst on an idle connection starts with 8 requests in flight, and doubles that with each round trip.

**Failed attempt.** With a window of a third of the timeout, the queue delay reached the client's limit for a silent
connection, and it reconnected as before. That limit now grows with the latency.
