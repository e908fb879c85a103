# Reads, groups and waiting threads in the engine host

## Reads

| Question | Options | Choice |
|---|---|---|
| The proof | The lease; `GetCommitLsn`; `GetEngineInfo` with the name's holder | The last. A takeover has no lsn, so the log's end does not show it. A primary of 0.2 gets `GetCommitLsn` and then `ListWriters`. |
| Barriers in flight | One; one for each read; a few | At most four, spaced by a quarter of their latency. Not measured. |
| Commits of other writers | Ignore them; wait until the state has the barrier's lsn | Wait, so a read after the call is linearizable with them too |
| A read on an instance that has never been active | Refuse it; end the host | End the host, as for a commit: a read before the takeover and a call after it would pass |

## Waiting threads

512 threads reach 250,000/s only at a mean latency of 2.05 ms, and the log alone needs 1.55 ms. `apply_commits` returns a count, so its
default can apply one commit, and the lease still sees the progress of a slow engine of 0.2 after each commit.

We guessed that the host's mutex was the cost. In a profile, 64% of the samples were in `finish_task_switch` and in the kernel's unlock
with interrupts, and no function of rwal's host had over 1.2%. A model without rwal, whose log confirms every 600 µs, needs 18 to 25 µs of
CPU for each wait on a virtual machine of 8 cores:

| Model: who wakes a group | Thousand commits/s, two runs |
|---|---|
| One thread wakes each caller | 93, 92 |
| One `futex` call for the group | 162, 118 |
| One chain | 154, 151 |
| Six chains | 248, 247 |
| A tree of width 2 | 267, 259 |
| A tree of width 4 | 269, 258 |

In rwal the tree loses. It makes the whole group runnable at once, and the client's network thread then waits for a core for 16% of the
time, against 3% with chains. These are three alternating runs of 3 or 4 s, with TLS, 8 cores for the log and 8 for the threads. Each
series had its own machine.

| Series | Design | Thousand commits/s | p99, ms | Kept |
|---|---|---|---|---|
| 1 | A tree of width 4 | 210, 208, 210 | 3.92, 3.92, 3.93 | |
| 1 | The mutex spins, and no signal is sent under it; the base of the next four rows | 226, 215, 224 | 3.47, 3.90, 3.56 | Yes |
| 1 | Each caller calls `send_commits` | 214, 222, 214 | 3.75, 3.67, 3.88 | No |
| 1 | Callers have `SCHED_BATCH` | 221, 227, 224 | 3.46, 3.56, 3.41 | No |
| 1 | Six chains | 236, 236, 234 | 3.13, 3.31, 3.23 | No; it needs the core count |
| 1 | One chain for each core on which callers blocked | 228, 236, 236 | 3.31, 3.23, 3.19 | Yes |
| 2 | The same | 227, 228, 231 | 3.28, 3.41, 3.29 | |
| 2 | Confirmations share one lock | 232, 225, 232 | 3.25, 3.49, 3.31 | Yes; no measurable gain |
| 2 | The client also has `poll_duration=200us` | 244, 244, 251 | 3.28, 3.25, 3.19 | In the benchmark |
| 3 | The same | 245, 250, 246 | 3.29, 3.10, 3.13 | |
| 3 | One thread starts all chains | 235, 249, 244 | 3.47, 3.11, 3.23 | No |

With 4 cores for the threads, chains raised the rate from 97,000 to 160,000/s in one pair of runs.

**The target is missed:** a run of 20 s reached 240,000/s at a p99 of 3.38 ms, against 250,000/s at 3 ms.
What remains is the kernel's cost of a wait. A flush confirms about 160 commits, so each of 7 cores runs 23 callers of 18 µs in turn,
and the last ones miss a flush. An engine that needs more should use `submit_commit`.

## RocksDB

One thread inserts into the memtable, at 24 µs for a transaction of six keys, mostly in skip list searches. RocksDB's own WAL has the same
limit, and its leader also wakes each writer. These runs have 512 threads, 3 s and the machines above.

| Series | Design | Thousand commits/s | Kept |
|---|---|---|---|
| 1 | Own WAL | 31, 28, 34 | |
| 1 | A group is one concatenated batch | 36, 38, 43 | |
| 1 | `memtable_insert_with_hint_prefix_extractor` | 46, 47, 51 | No; it added nothing to sorting |
| 1 | That, and memtables of 8 MB | 57, 53, 62 | No; reads would search more memtables |
| 1 | Six threads write disjoint keys; 1,024 callers | 42, 40, 46 | No |
| 2 | Own WAL | 36, 32, 32 | |
| 2 | The batch is sorted, and omits overwritten values; chains | 48, 53, 56 | Yes |

The six threads still used one core, probably because RocksDB inserts a group with a `Merge` serially. A flush could also store a part of
their group. With all processes on 8 cores, one run of `engine-rocksdb --duration 8s` gave a ratio of 1.63:

| Threads | rwal, thousand commits/s | Own WAL |
|---|---|---|
| 32 | 20.8 | 17.8 |
| 128 | 32.4 | 40.4 |
| 512 | 57.5 | 35.3 |
| 2,048 | 65.8 | 32.4 |
