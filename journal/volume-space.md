# Sharing a volume's space

## Problem

The budgets of a node's logs exceed its volume in sum. One log may grow from nothing to 195 MB/s, 250 or 2,500 others must keep working, and a full log must
still be able to start an epoch and to record a checkpoint. The initial log reserves up to 80 MiB for that, which 250 logs cannot.

## Who is refused

| Rule | Problem |
|---|---|
| All logs see the same free space | A bulk import makes every log full. |
| Logs above the volume divided by their number are refused when space is low | That is 16 MB for 250 logs. A log at 15 MB/s that checkpoints every 2 s would be refused because of another. |
| **A log is full when it holds four times the remaining space** | One log can use only 80% of the volume. |

The third is the dynamic threshold of shared-memory switches. It needs no count of active logs and no state, refuses the largest log first, and always leaves the others room
to grow. With a factor of 8, a log that fills a volume of 4 GB would leave 370 MB, about what the other 249 logs of the platform load hold between two checkpoints. The first two rules were only calculated.

The result is the log's `capacity_bytes` and `free_bytes`, so the existing rules follow from it: a checkpoint is requested at half of the capacity, and `log_full` comes at its end.
`free_bytes` never falls below the control reserve, so a full log keeps its primary and can fail over.

## Who trims

Released commits count as used until a trim, so lazy trimming by small logs would make a large one full. One flag for "the volume is low" would have all 250 logs
write a trim record and a snapshot at once, every few seconds. Instead a log trims when it exceeds a threshold that halves with each 4% of the volume that is used. Logs cross it one
after another. By calculation, a single log keeps about a third of the volume, and 250 logs settle at about 60%.

The threshold also falls while the file would have to grow, so that [trims replace growth](volume-flushes.md#growth).

## Grants

A grant is a number of prewritten extents that only one log can take. The replica reports it as `writable_bytes`, by which its primary already limits what is in flight.
An idle log has 384 KiB to 1 MiB. After each flush the grant grows to 32 times the log's pending bytes, so it outruns any load within a few flushes.

A commit may have 1 MiB by default, and reserving twice that for each of 2,500 logs would exceed 4 GB. The reserve therefore covers 16 KiB, and a larger commit takes extents that are
granted to nobody. If there are none, only that log waits. A catch-up does the same, up to twice the threshold of a commit.

An idle replica has no timer, so the volume reviews all logs when its free space has changed by 3%, and reports only those that would act differently.

A spare that is still catching up does not limit commits. Otherwise a move to a node with little room would stop a log whose members have enough.

## Limits

- The file never shrinks.
- Padding differs between nodes, and nothing compacts it. A very slow log takes up to 4 KiB for each checkpoint in which it has a commit.
- On a full file system, a large log that is refused reports it, and the failover policy may move its roles. A volume that only reaches `node_budget` never does.
