# A full file system

**Problem.** ENOSPC could end the process in two ways.

- Admission counted segments that were not prewritten yet. If the file system filled first, admitted batches had no space. The
  simulator accepted that exit. Once it became a violation, 5 of 2,000 seeds failed.
- Each snapshot file was prewritten to a quarter of a segment, which is 2 MiB at the smallest budget. With full writer, consumer and
  node tables and 5,000 epochs, a snapshot has 9.5 MB. It is also the write that recycles segments.

## Segments

| Option | Verdict |
|---|---|
| Prewrite the whole budget before starting | Not built. A node with an empty disk would be absent for minutes at a large budget. |
| Only wait after ENOSPC | Not enough. The checkpoint that would free space queues behind the waiting flush. |
| Admit and ship only into prewritten space | Chosen. `log_full` and trims still use the whole budget, so slow prewriting is backpressure. |

The cost was measured at 250,000 commits/s on 8 connections for 5 s, from the first moment at which a new cluster with
`log_budget=2GB` was writable. Reference disk model, alternating runs, 8 cores with a load average near 8. Nothing was refused.

| Version | p50, ms | p99, ms |
|---|---|---|
| Before | 3.72, 3.57, 3.64 | 8.59, 6.82, 6.85 |
| After | 3.60, 3.64, 3.92 | 6.85, 6.91, 11.34 |

An earlier single run of the new version had 10.2 and 29 ms; its generator was itself delayed by 5 ms at p99.

## Snapshots

Both files are now prewritten to 10 MiB, which the documented 5% above `log_budget` covers. Taking it from the budget was tried
first: at the smallest budget that cost 2 of 30 segments, and the log held 186 commits of 1 MiB instead of 200. Deleting an
unused segment to make space was rejected: it may be needed by batches in flight, and another process can take the space.

The epoch history has no limit until a trim, so a snapshot can still outgrow its file. The flush thread then repeats the command
every 500 ms. This needed one more fix: a failed save had advanced `save_count`, so the retry would have overwritten the only intact
snapshot. A failed flush of batches is never repeated.
