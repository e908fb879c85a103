# known-25: refusals with flushes of 40 ms

Recorded in `client-shares.md`, and listed by a model tester (records).

**Decision.** It was not reproduced. The record is from a machine with a load average of 12 to 19 on 8 cores. On 8 quiet cores, all three nodes got
`rwal inject --flush-delay 40ms`, and `rwal bench --rate 40000 --writers 64 --connections 2 --duration 30s` ran three times at `b132a5c`.
Each run confirmed all 1,199,673 commits, with a p50 of 66 to 73 ms and a maximum of 508 ms. Release 0.3 refused none either.
An explicit refusal on such a disk would keep the promise of a bounded wait.
