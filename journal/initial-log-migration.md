# Moving the initial log into the volume

The migration is a design, and is not built. Until it is, the two stores [share the node's budget](#until-then).

## Problem

The initial log keeps the files of 0.4, so that a rollback works. A node with both has two budgets, two flush threads and two syncs, and the code has two stores.
After `rwal upgrade` nothing needs those files. The migration must stay within the node's space, survive a crash at any point, and never leave a confirmed commit on one disk.

## Options

| Option | Cost |
|---|---|
| Remove the replica, and let it catch up in the volume | No new storage code. But a cluster of two nodes has no node to hand over to, and with three it has no spare meanwhile. |
| Copy while the log runs, and switch at its end | Reads, trims, truncations and repairs must span both stores. |
| **Copy at a start, before the replica runs** | The node is down for its retained bytes: about 8 s for 4 GB on the reference disk, by calculation. The other nodes carry the log, as in any rolling restart. |

The third reuses both recoveries unchanged. To shorten it, the primary can first trim all that is released.

## Steps

They run at a start that finds segment files and a stored state in format 4.

1. Open `LogStore`. If it reports any damage, keep the files, run as before, and try again at the next start.
2. Raise the identity, and open the volume. Create a store for the log, with the property `migration = copying` in the same flush.
3. Reseed that store to the start of the oldest retained segment, with an empty snapshot state.
4. For each closed segment, oldest first: read its batches, which verifies them, and append them. Once they are durable, delete the file.
   The volume grows by what the deletion frees, so the directory exceeds its size by one segment and the journal. Unused segment files are deleted first.
   The segments from the snapshot's durable position on are copied too, but kept, so that `LogStore` still recovers its end.
5. Save the snapshot of `LogStore`, with `migration = done` in the same flush. This is the commit point.
6. Call `remove_log_files`, which leaves an identity that names no log.

## After a crash

| Finding | Action |
|---|---|
| No property | Start at step 1. |
| `copying` | Continue step 4 at the end of the volume's store. `LogStore` reports the deleted segments as damaged, which step 1 now accepts up to that end. |
| `copying`, and a remaining segment is damaged | Finish with the log ending before it, and with tail damage. The replica copies the rest from its primary. |
| `done` | Repeat step 6. |

The replica does not run in between, so it acknowledges nothing, and it starts with a new incarnation as after any restart.

## What must come first

- `rwal recover` and `rwal restore` must work on a store in the volume. Today they write segment files.
- The `log_id` check at a start must read the volume when the identity names no log.
- `node_budget` must include the initial log. Its default of 1.5 times `log_budget` allows that for one log only.
- One log must be as fast in the volume. It has one more write in each flush, 14 µs on the reference disk, and does not poll for its completion on a real disk.
- Tests: power loss at each I/O of the steps, the directory's size at each of them, and the fixtures of all releases.

## Until then

The migration runs only at a start, so a node needs rules for both stores anyway. It would also change what `rwal recover` reads for the one log of every upgraded cluster. It was therefore postponed.

The stores share no file but the identity, and each has its own recovery. What they shared unsafely was space: a node could take `node_budget` and `log_budget` together.

| Option | Problem |
|---|---|
| A fixed share for the initial log | An eighth would make the only log of an upgraded cluster full. Its whole budget would leave the volume nothing when both are 4 GB. |
| A quota that fails writes with `ENOSPC` | Both stores report a full file system, and their roles move. The initial log's released commits take the others' space. |
| **Each grows into what the other leaves** (`NodeSpace`) | Neither shrinks, so the first to need space keeps it. |

The volume always gets a quarter, and the initial log trims released commits beyond an eighth. This applies only if `node_budget` is set and the node has a volume.
By default the initial log prewrites its whole budget, and a shared default would leave another log less than half of its own. Files that were already larger stay.
