# Derived suspicion

## Problem

Detection was about 90% of the gap after a frozen node or a stalled disk, because it always took `failure_timeout`. A short fixed value is no answer:
20 ms caused 23 false epoch changes in 30 s on separate machines. With many logs, one false alarm costs about 170 epoch changes.

## Rule

`SuspicionTimeout` is three times the longest recent delay, from `failure_timeout / 7` to `failure_timeout`. One instance covers silence, and one the node's own flushes.

| Choice | Reason |
|---|---|
| A delay is the time beyond the interval that the previous heartbeat announced. | Idle nodes send every 50 ms and busy ones every 10 ms, and both give samples. |
| The peak decays with a half-life of 2 s. | A window forgets at once, just when a periodic pause may return. |
| It starts at `failure_timeout`. | Nothing is known yet, and a start is noisy. It is below 125 ms after 2 s. |
| The minimum is 36 ms. | A first pause of 30 ms on a quiet host has no earlier sample, and must not count. |
| The minimum for a disk is 21 ms. | The node knows its own pauses, so it need not allow for them. With 36 ms, one log's slowest commit took 71 ms against a bound of 60. |
| A node follows half of its peers at once. | See below. |
| Without a witness, it waits 1.5 times as long. | With twice, the loss of one peer took 82 ms to detect, and 111 ms in all. |
| The lateness of the node's own timers is a sample too. | On a shared host it predicts the others' pauses, and an overloaded node becomes slower to suspect. |
| A node without a commit in the last second waits at least 72% of `failure_timeout`. | It first waited for all of it. But the frozen primary may hold a commit that no other node knows of, which then took over 250 ms. Half of it replaced a healthy primary in 1 of 28 idle clusters on a busy machine. |
| A suspicion closes no connection. | A false alarm ends with the next message. |
| A false alarm doubles the half-life. | Doubling the timeout would be forgotten as quickly as the delay itself. |

## Cases that the first rule got wrong

- **Disks that stall together.** Members reach their timeouts at different times, and the spare has no pending flush, so it looks healthy. A node with a late flush therefore asks
  the others for a probe, and declares a stall only if half of them have completed a flush since. It waits another half timeout, because such disks do not resume at the same instant.
- **A node that only sends.** With its input cut, it sees most peers silent and does nothing, while they keep hearing it. In the simulator the slowest commit took 215 ms. It now reports `is_isolated`, which
  the others count as silence, and the test's bound of 100 ms holds. The flag must depend only on real silence, or nodes that have paused together would keep each other isolated.
- **A survivor with a long timeout.** A failover needs both survivors to suspect the node, so the slower one decides. A node that had restarted or been frozen 2 s earlier still waited
  for most of `failure_timeout`, and commits took 229 and 251 ms in the simulator. Heartbeats now list the suspected nodes, and both cases take under 70 ms.
- **A pause is no stall.** Pauses of 25-30 ms lengthened the pending flush, and three of them moved all logs of a node for "a disk that stalls repeatedly". The lateness of the node's timer is now subtracted.
- **Two flush groups.** After a stall of all disks, a short flush of the initial log could end first and take the weight of the whole stall. That disk then looked healthy, and 12 logs moved.

The constants were chosen from the targets, and not tuned. `tests/simulation/test/suspicion_test.cpp` has each case. With the default settings the slowest commit there is below 70 ms for a frozen member,
below 60 ms for a stalled disk, and below 100 ms for each kind of partition. Twenty pauses of 30 ms change no epoch, and eight pauses of 80 ms change one.

The cluster tests ran with this detector on a machine with a load average of up to 88 on 32 cores. 423 passed, and 3 failed because of missing or outdated programs.

## A frozen node

Commit `86adf8c` on an otherwise idle 32-core machine, three runs for each role. Nothing was refused or unknown.

    scripts/bench --tls --set log_budget=1GB --rate 250000 --writers 64 --connections 2 --duration 9s --signal STOP --signal-role ROLE --signal-after 8

| ms | Primary | Standby |
|---|---|---|
| Silence until the suspicion | 46 / 46 / 46 | 46 / 46 / 46 |
| Reservation | 2.3 / 2.3 / 2.9 | 2.6 / 3.0 / 3.6 |
| Synchronization | 2.1 / 2.1 / 2.2 | 14.9 / 18.4 / 18.0 |
| Activation | 4.1 / 1.7 / 2.1 | 2.1 / 2.5 / 3.7 |
| Slowest commit | 71 / 68 / 96 | 74 / 77 / 78 |

The required bound is 100 ms, and the aim of 60 ms is missed. Release 0.4 was not run beside it; its detection alone takes 250 ms. The fault came after 8 s, when the timeout had reached its minimum.
Detection is still the largest phase, and it is fixed by the 30 ms pause that must not count. A new standby synchronizes for longer, probably because it first copies the primary's uncommitted batches.
For a primary, 16-43 ms follow the activation: the writers reopen, and the backlog drains. That part was not broken down.

[Batched epoch changes](batched-epoch-changes.md) has the phases for 1,000 logs.
