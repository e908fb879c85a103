# known-15: TLS reconnections feed their own overload

Recorded in `handshakes.md`, and listed by a model tester (records).

**Decision.** It did not recur on 8 cores, and what remains is a limit of capacity. It was not run on a machine that other programs saturate,
where the guarantees assume enough CPU for each step of a handshake.

The command of [known-5](../overload/known-5.md) ran three times with `--tls` at each rate. The timelines show no later dip, so the kill probably came while the 10,000
connections were being set up, or as the load began.

| Offered per second | Confirmed per second | Refused |
|---|---|---|
| 40,000 | 28,000 to 32,000 at first, and 40,000 from 14 s on | 41,574 to 51,511 of 1.4 million |
| 250,000 | 165,000 to 171,000 at first, rising to 209,000 to 230,000 | 1.1 to 1.6 million of 9 million |

In `benchmarks/run reconnect --tls --rate 40000`, where the kill comes under load, the gap was 290 to 344 ms and 17,704 to 21,047 commits were refused.
That trial ends before all connections are back.

**Test.** `tests/fault/test_handshake_load.py`.
