# The phases of a failover of many logs

## Problem

Under the platform load, the worst trials of a freeze, a kill and a stall took 492, 176 and 171 ms, against bounds of 250, 150 and 150 ms.
[The tail of the key number](key-number-tail.md) has the first traces.

## Where the time went

Six trials on an otherwise idle 32-core machine, with temporary traces of the hot log's positions on each node, of each request to etcd, and of the clients' confirmations.
The build already had the heavy lane, the stalled window and the urgent catch-up of the next section. A phase has the milliseconds until half, 90% and all of 167 logs had finished it.
Those of a stall include 150 ms for the start of `rwal inject`.

| Fault | Withheld cores | Detected | Reserved | Synchronized | Activated | Slowest commit |
|---|---|---|---|---|---|---|
| Primary killed | 0.3 | 14, 21, 22 | 33, 38, 39 | 44, 50, 54 | 54, 61, 61 | 101 |
| Standby killed | 2.3 | 11, 17, 17 | 40, 40, 41 | 51, 58, 58 | 63, 68, 68 | 113 |
| Primary frozen | 0.5 | 45, 45, 45 | 70, 72, 73 | 83, 87, 92 | 93, 98, 101 | 454 |
| Standby frozen | 0.1 | 45, 47, 47 | 67, 68, 69 | 81, 86, 110 | 92, 94, 124 | 136 |
| Primary stalled | 0.2 | 184, 185, 185 | 215, 216, 216 | 241, 256, 262 | 249, 264, 272 | 197 |
| Standby stalled | 1.5 | 190, 191, 191 | 220, 225, 225 | 248, 307, 308 | 259, 320, 324 | 174 |

- **The new paths were cold.** After the activation, the hot log's new primary took in 170-280 MB/s for 45-400 ms, with a load of 195 MB/s. Its intake was empty and its window open.
  In the trial of 454 ms, its handler had rounds of 10-20 ms.
- **So was the stream to the new standby.** Copying 2 MB took 20-70 ms, and the light logs of the same two nodes finished last with it.
  Neither path had a bulk socket yet, so the likely cause is the handshake, with 512 KiB for each round trip until its end.
- **etcd's gateway took 17-27 ms** for the reservations of 16 logs, and 4-12 ms for one.

## Changes

| Change | Cause |
|---|---|
| A heavy log's replicas and writers open their bulk sockets in advance. | The cold paths |
| On a paced handler, a bulk socket always belongs to a socket loop. | The handler decrypted the backlog until its averages showed the load. |
| A primary admits only 1 MiB once its commit position has stalled. | The oldest commit waited until the next standby had copied a window of 12 MB. |
| A spare's batches are urgent from the start of a candidate's stream. | They waited in the volume's background class. |
| Heavy logs have their own lane to etcd. | They waited for the JSON of 15 other logs, or for a free lane. |
| Swaps use gRPC, and fall back to the gateway. | JSON was most of a request's time. |
| Writers reopen at the candidate, which answers after the activation. | A reopening took 12-17 ms, all of it after the activation. |
| A writer reconnects to the standby after 200 ms instead of 1 s. | In a rolling restart of one log, the next handover needed a handshake of 13-27 ms. |
| A follower first reports `is_synchronized` with a lag of at most 2 MiB, or 250 ms later. | It had 11-25 MB to flush when the next node stopped. |

With these, on a host that withheld more:

| Fault | Withheld cores | Detected | Reserved | Synchronized | Activated | The hot log's activation | Slowest commit |
|---|---|---|---|---|---|---|---|
| Primary killed | 1.1 | 26, 28, 28 | 36, 38, 38 | 54, 60, 61 | 63, 67, 69 | 67 | 96 |
| Primary frozen | 5.3 | 44, 48, 49 | 80, 96, 107 | 91, 131, 137 | 112, 135, 143 | 84 | 168 |
| Standby frozen | 5.0 | 45, 47, 47 | 77, 84, 85 | 95, 112, 113 | 104, 119, 119 | 107 | 136 |
| Primary stalled | 2.0 | 180, 181, 181 | 195, 198, 213 | 215, 218, 240 | 225, 227, 251 | 220 | 109 |
| Standby stalled | 1.8 | 175, 175, 176 | 191, 205, 210 | 216, 223, 227 | 222, 230, 238 | 230 | 113 |

These trials held each fault for 1.2 s, and are one each. The traces separate three of the gains. The others were measured only together.

| Part | Before | After |
|---|---|---|
| A request for 16 swaps, with at most 2 withheld cores | 7-27 ms | 4-11 ms |
| From the hot log's activation to its first open writer | 13-18 ms | 0-2 ms |
| From a new primary's activation until it has 20 MB more | 65-200 ms | 40-80 ms |

**Why the last were last.** After a kill and after a stall of the standby, the hot log synchronized last or nearly so: its 2 MB need five hops, each of which waits for a handler with rounds of 5-8 ms.
After a freeze, the last were light logs. Some of their requests to etcd took 17-31 ms, while the host withheld five cores.

## Rack loss

One trial of the platform load, had a slowest commit of 2,255 ms against a bound of 1 s. Every commit was confirmed.
Its host was slower: without a fault, the slowest commit of one log took 5.5 ms there, and 2.8 ms in the previous series.

| Withheld cores | Logs | Detected | Reserved | Synchronized | Activated | The hot log's activation |
|---|---|---|---|---|---|---|
| 0.8 | 697 | 48, 62, 64 | 465, 486, 497 | 514, 568, 692 | 546, 592, 707 | 477 |

The election took most of the reservation. The rest was the hot log's backlog, which grew for 1.5 s because the new primary committed only 110-130 MB/s. Its handler had rounds of 22-34 ms, and its intake stayed at its limit of 64 MiB.

- **A limit of 1 MiB for each round was a mistake.** It had been added because sequencing a whole window delayed the first confirmations by 10 ms, and it applied for one second.
  With rounds of 10 ms or more, it is below the load. It now applies only to the round of the activation.
- **The backlog overflowed the intake.** An overflow ends the generations of the largest writers, which reopen and send everything again. Writers still reopened after 1.6 s.
  After a stall of 100 ms, `BacklogLimit` now keeps at most 6 MiB unanswered on each connection, oldest first.

With both changes, one log on 8 cores had slowest commits of 327 and 463 ms, within 10 ms of its activation.

## Planned restarts

| Load | Build | Machine | Slowest commit, ms |
|---|---|---|---|
| One log | Before the second table | 32 cores | 58, 40 |
| One log | With the second table | 32 cores | 27 |
| One log | With the changes below | 32 cores, the slower host | 35, 38 |
| One log | The same | 8 faster cores, at most 0.01 withheld | 12, 15 |
| One log | The same | Those cores, 0.1-0.2 withheld | 19, 39 |
| Platform, three restarts | With the second table | 32 cores, 3.0 withheld | 103 |
| Platform, five restarts | With the changes below, and the mistaken limit | The slower host, 3.7 withheld | 479 |

- **One log** has a gap of 4-15 ms. The rest is the backlog: on the 32-core machine, the new pair commits only 130-270 MB/s for its first 30 ms, on sockets that its handlers still serve alone.
  The exit of the old process coincided with that, so it now waits 50 ms. A larger initial receive buffer gave 10 and 12 ms instead of 12 and 15, and was not kept.
- **The platform's 103 ms** came from a false stall of an uninvolved disk. The next peaks, 70-80 ms, were in the first 100 ms in which a restarted node accepted connections.
  Its handshakes cost both ends 1.5 s of CPU time in all, so it now uses two threads for them during its first second. The handovers themselves took at most 60 ms.
- **The 479 ms** were an overload. Commits took 61 ms before the first restart, and the hot log's primary had rounds of 15-33 ms once it had inherited the roles of two nodes.

## The last series

At `652b9bb8`, without traces, one trial each. The host withheld a third of the machine from the second trial on, so those three show overload. **No run has shown the rack loss or the rolling restart of the platform within its bound.**

| Load | Fault | Withheld cores | Slowest before | Detected | Reserved | Synchronized | Activated | Slowest commit |
|---|---|---|---|---|---|---|---|---|
| Platform | Primary killed | 1.4 | 24 | 13, 13, 13 | 28, 29, 29 | 48, 53, 54 | 65, 67, 67 | 102 |
| Platform | Primary frozen | 12.4 | 80 | 49, 57, 57 | 73, 86, 88 | 92, 111, 139 | 104, 134, 156 | 284 |
| Platform | One restart | 10.9 | 20 | | | | | 2,645,750 refused |
| Platform | Rack loss | 11.1 | Refused | 134, 162, 163 | 473, 517, 529 | 573, 751, 1,268 | 617, 787, 1,279 | 1,715 |
| One log | Rolling restart | 0.1 | 5.6 | | | | | 21 |

After that restart, the hot log's spare did not catch up within 25 s, and its consumer held 2.3 GB, as in the overload above. The trial of the rack loss had 12,002 refusals, which began before the fault.

The loss of a peer was measured with one log on the slower host: 77 and 68 ms.

## What stands in the way

- **A hot log's handler has little capacity to spare.** A backlog drains with what the load leaves, and commits that pass through the intake cost more than the others.
- **Handler time.** A failure costs each survivor about 12 ms. The control path is half of that, and its profile is flat. Logging is not among the 75 largest entries.
  A suspected peer no longer keeps its replicas at a tick every 50 ms, and the end of its session is paced. Neither was timed alone.
- **Two of the synchronization's hops** only learn the standby's position. Sending from its last acknowledgment would save them, but needs a report of its space. It was not built.
- **A kill is detected after 11-26 ms,** because the kernel frees the memory of a process before it closes the sockets.

## The benchmark

A trial took 21 s, because `rwal switchover` waits for about 0.5 s and only 16 ran at a time. With 96 it takes 12-15 s, or 18-19 s for a stall of 5 s.

## A rolling restart that timed out

One rolling restart, on a host that withheld two cores, waited in vain for `can_fail_over`, and its hot log had `writable` false.
Six nodes on six busy cores, with 290,000 commits/s offered to 250 logs, reproduce both.

- **The cluster was overloaded, and not stuck.** The benchmark's reader fell behind, so its consumer held the hot log until `log_full`. The spare gained nothing on the log, so `can_fail_over` stayed false.
  Commits continued in between, and all were verified. The harness now prints `rwal cluster status` when that wait times out.
- **The same run showed a wrong status.** 32 light logs had `commits_stalled` and `writable` false, with 5 kB uncommitted. A tick had seen one commit in flight, and the wait counted until the next control tick,
  which can be seconds later. It now ends when the commit position advances.
