# A copy owns its history

In 0.2 a log from `restore --source` read its history from the source forever, so an expiry there destroyed it.

| Option | Result |
|---|---|
| Copy in `rwal restore` | Rejected: the time until the first commit grows with the history. |
| Encode the batches again under the copy's `log_id` | Rejected: costs compression, and headers and links differ from those that a token was checked against. |
| Progress as a control record | Rejected: needs format 3, and offline commands need the same fact. |
| Copy objects unchanged, with progress marks in the store | Chosen. Any node resumes with one listing, and the source's tokens verify the copy. |

Until the last mark, a read uses the union of both stores, so what is copied survives an expiry. After a loss in the source the later objects
are still copied, but the mark stays before it. The marker's flag says "shared", so copies made by 0.2 get the safe default. Two owning copies
in one store would share keys, so the second is refused. Tested besides: a failure of each write, a damaged source object, a copy of a sharing
copy, a recovered copy, and a reader opened before the end. Not tested: a source on S3, and history of release 0.1. The rate is not measured.

## History below a loss

An upload after missing objects cannot link to earlier ones, so no digest connects those with the head. Accepting any object by its key would
serve another branch. Older digests in the log would prove only the objects below them, and not for existing logs. Nodes therefore compare an
unlinked object with the epoch history: its epoch must cover its index, and its chain must have that epoch's start record. For an epoch that has
left the history, or whose first batch is lost, only the epoch number and the fork mark remain. This detects accidents; a token still fails on the loss.
The first version cached the comparison by epoch number, and a test with two starts of one number served the other branch.

The loss scan lists at most 4,000 keys per check, and reads headers only where lsns are not consecutive. A seeded test deletes random runs of objects
and compares the reported ranges with them. The scan does not find a damaged object between intact ones; `rwal verify` does.

## Searches below a loss

Only a read by lsn used unlinked objects. A read by time and an expiry followed the links, and failed with a loss. If the links fail,
a search now bisects the batch indexes with the lookup of a read, and skips lost ranges. The object after a lost range has that range's
last time, so an expiry can pass it. An earlier cutoff ends the expiry before the range, because no object shows which of its commits are older.
A seeded test deletes random objects, and checks the search and the expiry for each time.
