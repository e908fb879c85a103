# known-5: no recovery from a failover with 10,000 connections

Recorded in `measurements-0.3.md`, and listed by a model tester (records).

**Decision.** This is a limit of capacity, and no state that sustains itself. The trial of `benchmarks/run reconnect` ends before the recovery does.

A longer run shows the recovery: `scripts/bench --connections 10000 --rate 250000 --signal KILL --signal-after 12 --duration 36s
--timeline-interval 2s --set log_budget=2GiB`. It ran three times at `b132a5c`, on 8 cores of a 32-core AMD EPYC machine that ran three other cases.

| Run | Confirmed per second in the 2 s with the kill | In the next 2 s | In the 2 s after those | Refused, of 9 million |
|---|---|---|---|---|
| 1 | 159,000 | 219,000 | 318,000 | 263,292 |
| 2 | 148,000 | 315,000 | 278,000 | 0 |
| 3 | 155,000 | 301,000 | 274,000 | 72,206 |

No outcome was unknown. These cores have no spare capacity at that load: run 1 confirmed 237,000/s for its last 10 s, and had 238,000/s in one interval
before the kill. Release 0.3 refused 0 to 41,506 in the same runs, so the current code may cost slightly more. [known-15](../security/known-15.md) has the runs with TLS.
