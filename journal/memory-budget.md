# One memory budget for a node

Each replica had its own limits: 96 MiB of cache, 64 MiB of intake and an admission window of up to 32 MiB. With 250 replicas that is 47 GiB,
and the caches alone fill up in normal operation. The target for a node is 1 GiB.

`MemoryBudget` adds three limits for the node. Those of a replica remain, and are at most as large, so a node with one log behaves as before.

| Memory | Limit | At the limit |
|---|---|---|
| Caches | 96 MiB | The oldest batch of any log is evicted, once it is committed and durable. |
| Intake | 128 MiB | The largest writer, of the largest log, of the largest client process is refused. |
| Uncommitted batches | 64 MiB | A primary's window shrinks to an equal share. |

## Caches

A cache serves readers at the tail, the spare, and the catch-up after a failover. All three lag by a time, not by a number of bytes, so every log
should cache the same period. One queue for all logs does that without measuring rates. Equal shares would give a log with 190 MB/s
400 KB, or 2 ms, which is less than the interval at which its spare is fed.

There is no list of all batches. Each batch stores the node's count of cached bytes at its insertion, and has expired when that count has grown
by the limit. The node visits the caches in turn, each once for an eighth of the limit. At first each log checked its oldest batch
in every group of events, which was a cache miss each time.

A batch keeps its frame in memory, and each frame has its own allocation. Frames of one age also expire together.

## Intake

The commit path only updates one counter. The shares are computed when the limit is exceeded, by asking every primary for its waiting writers.
An eighth of the limit is then freed, so that this is rare.

The alternative was to refuse only in the log that receives a commit. That needs the shares at every arrival, and cannot take memory from a client that
has filled the pool and stopped sending.

## Not covered

The batches that a follower has received and not yet flushed are bounded only for each stream, by four ticks of its rate and at least 1 MiB.
