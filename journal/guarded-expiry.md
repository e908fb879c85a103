# Guards of the expiry

## Problem

In 0.2, `expire --before-time 2202-01-01T00:00:00Z` deleted the whole archive. The command also bisected the chain by time,
so after a reset to the past it deleted today's commits. On a versioned bucket it reported a deletion, but had only added
delete markers, which also hide locked objects.

## Where the minimum retention is enforced

| Option | Result |
|---|---|
| In the command, from its configuration file | Any other file, or a command of 0.2, bypasses it. |
| In the log's state | Needs format 3 and a command to change it. |
| In the primary, from its own setting | Chosen. `settings_differ` reports nodes that disagree. |

The primary does not know the cutoff, only the end of the prefix. It checks the last time of each run in that prefix against
the majority's clock. The command also checks the cutoff against its own clock and the primary's setting. A typo is
therefore refused even if a consumer would limit its effect, and neither clock alone can permit a deletion.

## Object Lock

In S3, a DELETE without a version id adds a delete marker, whatever the lock. A DELETE of a locked version fails.

| Option | Result |
|---|---|
| Try to delete each version, and stop at the first refusal | The expiry is recorded before any deletion, so locked history would already be unreadable. |
| Read the lock from the headers of a HEAD request | An absent header does not distinguish an unlocked object from a caller who may not read the lock. |
| Request `?retention` and `?legal-hold` for each version before the record | Chosen. A missing permission is an error. It costs three requests for each object, and none on a bucket without Object Lock. |

## The metadata at the end of the expiry

A restore replays control records from the last snapshot, and there is one for up to 32 uploads. The expiry deleted the
snapshots with their batches, so a restore to a point before the next one started from an empty state. A copy of a format 3
log came up in format 2, without consumers, and the command exited with 0.

| Option | Result |
|---|---|
| Keep the last earlier snapshot | The batches between it and the retained history are deleted, so it cannot be rolled forward. |
| Roll the next snapshot back | The earlier positions of the consumers are unknown. |
| End each expiry at a snapshot | A snapshot is not at the end of an object, and up to 32 objects would outlive their retention. |
| Store a snapshot at the end of the expiry, before its record | Chosen. It is exact, and costs the download of the objects since the previous snapshot. |

## Other cases of the same kind

| Case | Now |
|---|---|
| A command of 0.2 with a future cutoff | The primary refuses it if it would delete recent history. |
| A primary of 0.2 | The command refuses to run. |
| An object that holds the end of a run, so that its last time is not its highest | It is kept if the run reaches the cutoff. |
| A batch with a future time | It holds all later history until the cutoff passes that time. The output names the run after it. |
| Commits that a wrong reset dated too early | The commits before the reset protect them, for as long as those are retained. |
| A legal hold | It ends the expiry, like a retention period. |
| A versioned bucket without locks | All versions are deleted. |
| A snapshot whose lock ends after that of its batches | A later expiry deletes it. |
| A lock that is set between the check and the deletion | Exit status 1, with a report that objects remain. |
| `rwal archive prune` on locked objects | It fails, and adds no delete marker. |
