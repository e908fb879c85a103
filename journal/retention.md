# Retention and reserved space

**Problem.** Flushes are padded to 4 KiB and differ per node, so each node fills its budget at another lsn.

1. *Each node recycles whatever the consumers have released.* A new consumer could be accepted at an lsn that the primary
   still has and the standby has recycled, and would find it trimmed after a failover.
2. *A trim record.* Chosen. Nodes ask in their acknowledgments, the primary checks against its tail state, and `first_lsn`
   is the same everywhere. It costs one commit round between a checkpoint and free space.

One shared reserve can be drained by a reconnect storm or by many small checkpoints. The reserve is therefore a ladder of
five classes. A checkpoint uses the deep class only when it passes some node's oldest segment.

A spare that fills its budget before the members, through more padding, could not become the standby of a full log, and
the checkpoint that would free it needs a standby. So a following spare's free space counts for `log_full`. A spare that
lags, is down or has a full file system does not count.

`log_id` enters the checksum chain through the epoch start record instead of each batch header. A batch then verifies
without context, and `rwal recover` and `rwal restore` change `log_id` without rewriting data.
