# known-27: a primary with packet loss was replaced after 4.2 s

Recorded in `measurements-0.3.md` and `slow-links.md`, and listed by a model tester (records).

**Run.** `benchmarks/run link-loss --rate 3000 --set log_budget=256MiB` on 8 busy cores, with 13 trials for each member. One primary was replaced after 4.4 s, and the worst of eight further
trials after 1.6 s. Each standby was replaced within 1.5 s. No commit was refused.

**Decision.** It is no bug. A primary that feeds the spare itself first stops doing so and measures for 3 s, because its link may only be full. The logs show that each trial of the benchmark
leaves such a feed for 6 s, about until the next one starts. The log of the slow trial itself was not kept, so this cause is inferred. `docs/health.md` had the 3 s in its table, and
now also beside the time of a replacement. The backoff of trials is documented too. Links of clients are not measured, and no promise covers them.
