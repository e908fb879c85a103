# Baseline

The tag `baseline` is 211f05545061caf640a38de209c413f53e81d967: the last commit before any speed work.

`scripts/bench --profile flush-only --rate 250000 --duration 4s --set log_budget=1GB` on 32 cores gave p50 3.2-3.4 ms and
p99 7.8 and 8.0 ms in two quiet runs, and 22 ms on a contended host. Nothing was refused.

It has no 90 s figure, and it does not meet the 5 ms target; later commits do (docs/performance.md). At 250,000/s one of its
followers that has left the cache never catches up.
