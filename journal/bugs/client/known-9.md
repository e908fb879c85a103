# known-9: outcomes after their timeout

Recorded in `promise-check.md`, and listed by a model tester (records).

**Decision.** The headers were wrong: they said "within `timeout`". A thread that has no CPU cannot call a callback, so no client can keep that. They now
state the bound of the guarantees: 25 ms and the scheduling delay.

**Evidence.** The simulator has no scheduling delay, and fails any outcome that is over 26 ms late (`bounded_wait`). The recorded overruns above 101 ms
were under sanitizers. In `benchmarks/run stall-all`, 2 million commits are refused at 250,000/s on 8 cores that the nodes share. Three runs at `b132a5c` had their
latest outcome 38 to 55 ms after the timeout, counted from the scheduled arrival. The delay under TSan was not profiled.
