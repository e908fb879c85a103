# Commit latency

**Problem.** The first version had a p99 of 7.6-8.7 ms at 250,000/s on 64 connections, against 3.6 ms for PostgreSQL. At
40,000/s the primary used 55 µs of CPU per commit. The peers' generator sends about 12,000 messages a second; 64 writers with
their own connections send over 100,000 in each direction.

Flush-only, 32 cores, single runs of 3-4 s on hosts that differed (`minimal` 1.6-1.9 ms). The p99 is per second, after the first.

| Step | p50 | p99 | Kept |
|---|---|---|---|
| 8 network threads that share the node's mutex | 3.1-3.4 | 7.6-8.7 overall | no |
| 2 threads, spinning mutexes, reads paced at 100 µs | 2.08 | 3.6-4.6 | the mutexes |
| Own epoll set, 4 threads, 6 client threads | 1.85 | 4.0-4.3 | epoll |
| The same with polling | 1.68 | 3.9-4.0 | |
| One handler thread behind 3 socket threads, no polling | 1.46 | 2.1-2.2 | yes |
| The same with 200 µs of polling | 1.22 | 1.58-1.61 | yes |
| 6 socket threads | 1.33 | 3.5-6.0 | no |
| Polling that stops after two contended yields | 1.33 | 2.1-2.5 | after 32 instead |

- The choice in node-structure.md was wrong. A shared mutex saves a wake-up but moves the node's memory between cores, and more
  threads made it slower. The losing design is the tag `baseline`.
- Polling costs CPU: 13.6 against 9.0 CPU seconds per million on 8 connections. `poll_duration` stays as a setting.
- Pacing reads at 200 µs cut the primary's CPU from 5.0 to 4.4 and raised p50 from 1.37 to 1.66 ms.
- Without a prefaulted heap, the first 500 ms had a p99 of 2.2-3.3 ms and 28,000 page faults.
- Reno instead of BBR went in with adaptive coalescing, so neither gain is isolated: p50 at 1 million/s fell from 28 to 3.3 ms.
- Gathered writes, and large flushes in two concurrent parts, with a 20 ms window, raised reference saturation from 777,000 to
  1,055,000/s.
- Reads of 128 KiB got one turn per flush, 160 MB/s, so catch-up never finished. With 512 KiB a wiped spare takes 3.3 s.
- Two standbys: 15 against 16 ms under 10 ms stalls, a gap of 38 against 32 ms, and a switchover failed under load. The setting
  is removed; the state machine and the simulator still cover the rule.

**Open.** A light writer under overload has a p99 of 721 ms against a target of 50 ms. It was 1,082 ms with deficit round robin.
Fair queueing and two fixes to the admission window did not solve it. Among 64 Zipf writers at half capacity, 1% is close to the
fair share, which may be the rest; that is not verified. Not tried: io_uring, aligned flushes, several replication streams.
The real disk's p99, TLS and rates above 500,000/s are not profiled.
