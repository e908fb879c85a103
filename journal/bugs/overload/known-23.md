# known-23: refusals when a member is lost during the spare's catch-up

Recorded in `separate-machines.md` and `measurements-0.3.md`, and listed by a model tester (records).

**Decision.** It is a limit of capacity. The links carried 43 to 143 MB/s, and the load alone needed 63 MB/s. Two runs refused commits before the second failure, and none did at half the rate.
Each refusal was explicit, and no loss was recorded. A commit must wait until the only possible standby has caught up, so a refusal is then the promised result.

**Run.** `benchmarks/run second-failure --rate 10000 --scale 0.05 --trials 3 --set log_budget=256MiB` on 8 busy cores refused nothing, and the longest gap was 392 ms.
The recorded rates and separate machines were not tried again.
