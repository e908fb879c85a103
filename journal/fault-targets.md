# Targets of the fault benchmarks

[Fault benchmarks](../benchmarks/faults.md) defines the scenarios and metrics. These are the values that release 0.1 aimed at.

| Scenario | Fault | Target |
|---|---|---|
| `kill-ROLE` | SIGKILL | `gap` 100 ms |
| `pause-ROLE`, `isolate-ROLE`, `stall-ROLE` | SIGSTOP; all packets dropped; disk stalled | `gap` 400 ms |
| `term-ROLE`, `term-spare`, `switchover` | SIGTERM; `rwal switchover` | `gap` 30 ms |
| All of the above | | `slowest` within 150 ms of `gap`; `recovery` 1 s |
| `reconnect` | Primary killed, with 10,000 connections | `slowest` 1 s |
| `kill-spare`, `etcd-outage` | SIGKILL; etcd paused | `epochs` 0; `p99_ratio` 1 |
| `short-pauses` | Each member paused for 100 ms | `epochs` 0 |
| `short-stalls` | A 10 ms stall on a member, every second | `epochs` 0; `slowest` 20 ms |
| `cap-standby`, `delay-standby` | Standby at 50 MB/s; at 20 ms per flush | `replacement` 2 s |

These run one trial:

| Scenario | Fault | Target |
|---|---|---|
| `stall-all` | All disks stalled for 10 s | `recovery` 1 s |
| `cap-all` | All disks at 100 MB/s | `utilization%` 90; `unknown%` 1; `light_p99` 50 ms; `light_refused` 0 |
| `cap-no-spare` | Two nodes, the standby at 50 MB/s | `utilization%` near 100 |
| `stop-spare`, `wipe-spare` | After the first trim, the spare is down for 60 s; loses its disk | `catch_up` 30 s; `p99_ratio` 2 |
| `full-log` | A consumer holds the log until `log_full` names it | `resume` 100 ms |
| `archive-file`, `archive-s3` | No checkpoint for 90 s | `replayed%` 100 |
