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

## A rolling restart that timed out

One rolling restart, on a host that withheld two cores, waited in vain for `can_fail_over`, and its hot log had `writable` false.
Six nodes on six busy cores, with 290,000 commits/s offered to 250 logs, reproduce both.

- **The cluster was overloaded, and not stuck.** The benchmark's reader fell behind, so its consumer held the hot log until `log_full`. The spare gained nothing on the log, so `can_fail_over` stayed false.
  Commits continued in between, and all were verified. The harness now prints `rwal cluster status` when that wait times out.
- **The same run showed a wrong status.** 32 light logs had `commits_stalled` and `writable` false, with 5 kB uncommitted. A tick had seen one commit in flight, and the wait counted until the next control tick,
  which can be seconds later. It now ends when the commit position advances.
