# known-8: refusals with a round trip of 20 ms

Recorded in `measurements-0.3.md`, and listed by a model tester (records).

**Decision.** It was not reproduced, and it breaks no promise: the refusals were explicit, and 98% of the commits were confirmed.
`benchmarks/run network-delay --duration 50` refused nothing in three runs at `b132a5c` and three of release 0.3, on 8 cores. The slowest outcome took
273 to 966 ms. The recorded run lasted 10 minutes, and one of that length was not repeated, so its cause remains unknown.
