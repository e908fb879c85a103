# Reads, groups and waiting threads in the engine host

## Reads

| Question | Options | Choice |
|---|---|---|
| The proof | The lease; `GetCommitLsn`; `GetEngineInfo` with the name's holder | The last. A takeover has no lsn, so the log's end does not show it. A primary of 0.2 gets `GetCommitLsn` and then `ListWriters`; no test covers that path yet. |
| Barriers in flight | One; one for each read; a few | At most four, spaced by a quarter of their latency. Not measured. |
| Commits of other writers | Ignore them; wait until the state has the barrier's lsn | Wait, so a read after the call is linearizable with them too |
| A read on an instance that has never been active | Refuse it; end the host | End the host, as for a commit: a read before the takeover and a call after it would pass |

## Waiting threads

One thread used to wake each caller of a group, through a mutex and a condition variable, before the next group could be applied.
Now the step ends first, each caller has a semaphore, and each woken thread wakes four more. `apply_commits` returns a count, so its
default can apply one commit, and the lease still sees the progress of a slow engine of 0.2 after each commit.

**Neither target is met, and the gain of each change is not measured.** These are single runs with TLS, with the three nodes and the
engine on one virtual machine of 8 cores. The targets assume 16. The old host was not run there, nor other thread counts.

| Case | Steal time | Commits per second | p99, ms |
|---|---|---|---|
| `engine-threads`, target | | 250,000 | 3 |
| `engine-threads`, 6 s | Not recorded | 67,900 | 22.5 |
| `engine-threads`, 6 s | Not recorded | 126,000 | 8.85 |
| `engine-threads`, 6 s, median of three | 40% | 20,000 | 93.8 |
| `engine-rocksdb`, rwal, 10 s | Not recorded | 30,000 | 17.8 |
| `engine-rocksdb`, own WAL, 10 s | Not recorded | 31,600 | 12.5 |
| `engine-rocksdb`, rwal, 8 s | 38% | 6,840 | 97.5 |
| `engine-rocksdb`, own WAL, 8 s | 38% | 9,030 | 50.1 |

RocksDB's ratios are 0.95 and 0.76, against a target of 1.5. The only profile, of `engine-threads`, had 55% steal time. In it, `futex`
took 73% of the callers' CPU time and `sem_post` 41%, and the nodes were still prewriting segments.

Not tried: one `futex` wake for a whole group, other tree widths, `AdaptiveMutex` for the host, and parallel memtable writes. RocksDB's own
WAL inserts on all writing threads, while one batch for each group inserts on one, which may be the limit.
