# Bytes on other threads

## Problem

With TLS one log saturated at 0.8 million commits/s on 32 cores, and at 1.7 million without. The primary's handler decrypted, built batches and encrypted.
In a profile on a busy machine, a commit cost about 600 ns to encrypt and send to the standby, as much to receive, and 430 ns of the handler's own work. Giving the stream
its own thread (`network_threads=8`) only moved the limit to that thread, at 1.05 million, because libssl processes a connection in sequence.

## Design

1. A busy connection gets further sockets, and the receiver orders its frames ([channels.md](channels.md)). Each socket has its own TLS session, so it can have its own thread.
   Replicas and sessions do not notice. Acknowledgments stay on the main socket, and so on the handlers.
2. `LoopBalancer` moves sockets between threads by their measured bytes. A move is asynchronous: the old loop forwards its last events, and the handler holds the output meanwhile.
   The earlier move needed the old loop to be blocked, which a busy one never is.

Not built: a pipeline of an encrypting and a sending thread for one socket, which gains less than a factor of two, and batches as lists of the clients' buffers.
The copy into the batch is 23% of the handler at saturation, but the handler is then only 65% busy.

## When to offload

All runs are on an otherwise idle 32-core virtual machine, with TLS and flush-only disks, for 3.5 s, in a Clang build. Each cell has three runs.

The first rule offloaded above 75% utilization and 100 MB/s. The guess was that a hand-off costs 20-30 µs. Forcing it on and off at 250,000/s showed otherwise:

| 250,000/s, two connections | p50, ms | p99, ms | CPU seconds per million, both members |
|---|---|---|---|
| 32 cores, on the handlers | 1.61, 1.43, 1.47 | 2.56, 2.13, 2.18 | 9.3, 8.6, 8.8 |
| 32 cores, offloaded | 2.42, 2.13, 2.15 | 5.47, 3.47, 3.34 | 11.5, 11.5, 12.1 |
| 8 cores, on the handlers | 1.66, 1.53, 1.48 | 2.83, 2.23, 2.23 | 9.0, 8.6, 8.5 |
| 8 cores, offloaded | 2.46, 2.29, 2.44 | 3.92, 3.57, 3.83 | 10.7, 10.7, 10.8 |

The client was offloaded too, so a commit had six hand-offs, of over 100 µs each. Utilization is the wrong signal: the handler is over 80% busy at this rate, because its rounds shrink until
they fill the time. A message waits about one round for the handler, so the rule now looks at the length of rounds. It counts only the thread's CPU time, since more threads do not help a process that waits for a core.

| Rule | p99 at 1,000,000/s, ms | p99 at 250,000/s on 8 cores, ms |
|---|---|---|
| Utilization | 6.00, 4.98, 4.65 | Not run |
| The same, with 700 MB/s for each loop and 500 for each socket instead of 350 and 300 | 5.54, 5.05, 4.88 | Not run |
| Half the time in rounds of over 250 µs | 4.39, 4.88, 6.36 | 2.06, 2.93, 2.70 |

The host withheld CPU time during the third run of the last row.

## Where the time goes at 1,000,000/s

Mean stages of the first run of the last row. The limit for p99 is 1.24 ms.

| Stage | µs |
|---|---|
| Submission | 202 |
| Client to primary | 247 |
| Sequencing | 25 |
| Primary to standby | 619 |
| Waiting for the running flush | 359 |
| Flush, with the copy to tmpfs | 734 |
| Acknowledgment | 221 |
| Confirmation and callback | 331 |

The way to the standby is the largest part that is not the disk. It has two hand-offs, two passes of AES-GCM over a whole batch, and the wait for the slowest socket.

## Many logs

1,000 logs on 12 nodes that share the 32 cores, 600,000/s offered, with 250,000/s on one log. No variant carried the whole load.

| Variant | Confirmed, thousands/s | Cores of the nodes |
|---|---|---|
| No offloading | 467, 446, 457 | 19.4, 19.4, 18.5 |
| Offloading | 447, 570, 550 | 20.8, 20.6, 19.3 |
| Offloading, and a handler with four busy shared sockets reads them only every 300 µs | 581, 573, 560 | 20.2, 20.4, 19.6 |

The first run with offloading had two epoch changes. Reading at intervals was meant to save wake-ups, but the rounds were already longer than the interval, so it was dropped.
A socket loop used to stop reading after 16 rounds that the handler had not taken. Its rounds are small, so that can throttle the hot log when the handler's are long. It now also needs 4 MiB of such work.
The gain of that change has not been measured by itself.

## Against release 0.4

Three alternating runs of 3.5 s with `scripts/bench --tls --profile flush-only`, both in Clang builds. Saturation is `--closed-loop 48000`. Nothing was refused.

| Case | 0.4 | This release |
|---|---|---|
| Saturation, million/s | 0.77, 0.89, 0.79 | 1.87, 1.85, 1.85 |
| p99 at 1,000,000/s, ms | 103, 1,183, 826 | 6.3, 5.2, 6.1 |
| p99 at 250,000/s on 8 cores, ms | 2.28, 2.23, 2.23 | 2.52, 2.36, 2.56 |
| p99.9 there, ms | 3.2, 2.6, 2.9 | 7.7, 4.6, 5.7 |
| CPU seconds per million there, both members | 8.6, 8.5, 8.5 | 8.5, 8.5, 8.7 |

With four background loops, an earlier series saturated at 1.74-1.80 million, but the verifying readers fell 0.8 s behind and the log filled. A node now has up to eight.

The tail at 250,000/s is worse than in 0.4, and the cause is not determined. The first suspects are a brief offload after a stall, and the handshake of a second bulk socket during a burst.
Without the rule for long rounds, two of three runs had a p99.9 below 2.8 ms.

What stands in the way of a lower p99 at 1,000,000/s is the hand-offs: the two to the standby alone take about 0.6 ms. Bursts, 10,000 connections, large commits and reference disks were not measured.

## Both suspects are cleared

Four alternating runs of 10 s at 250,000/s on 8 cores, with `--writers 64 --connections 2`, in Clang builds of `00feb70` and `a0132e7`. Nothing was refused.

| Variant | p99, ms | p99.9, ms |
|---|---|---|
| 0.4 | 2.70, 2.43, 2.84, 2.33 | 5.1, 4.3, 5.4, 5.4 |
| This release | 2.92, 2.56, 2.69, 2.90 | 5.8, 5.9, 5.0, 6.5 |
| Without the rule for long rounds | 2.57, 2.54, 2.92, 2.85 | 5.5, 5.0, 6.1, 6.1 |
| Without further sockets | 2.92, 3.18, 2.43, 2.70 | 6.2, 6.4, 4.5, 5.5 |
| Without both | 3.20, 3.25, 2.26, 2.66 | 6.5, 6.5, 4.1, 5.3 |

Removing either changes nothing beyond the noise. In these longer runs 0.4 has a p99.9 near 5 ms too, and the ranges overlap. The median p99 is still 0.2 ms higher than 0.4's,
as in the first series, so a small cost is likely. [The cause](one-log-limits.md#the-tail-that-release-04-did-not-have) was found later.
