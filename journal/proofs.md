# Proofs that do not trust the store

## Problem

A token of 0.2 covered the batches, but answers also depended on data that it did not cover. Three cases were reproduced:

| Alteration | Result in 0.2 | Cause |
|---|---|---|
| Deleted objects, and an expiry record after the token | `verify` exits with 0 | Any record in the store excused missing history. |
| A time run added to a header | A read by time omits a payout | Nothing compared headers with batches. |
| A restore to lsn 1 | The read prints the new branch, and `verify` proves the old one | Finding and proving were two commands. |

## Proof of a range

| Option | Cost | Decision |
|---|---|---|
| Verify everything, then read | The whole history | Rejected. The store can also change between the two steps. |
| A Merkle tree | Logarithmic | Not built. It needs a new kind of token, and tokens of 0.2 would need the chain anyway. |
| A suffix of the chain | From the range to the token | Chosen. A match proves the starting digest too, so that can come from a header. |

The suffix grows backward. Its first batch acts as the token of the next segment, so no segment is hashed twice. Headers only
suggest where a segment starts. The minimum step doubles, which bounds the number of segments if they mislead.

The match comes after the range, and a range can exceed the memory. The first pass therefore keeps 56 bytes for each selected
chunk, and the second one downloads the range again and compares it before printing.

## Time table

A proof by time must show that no unread commit is in the period.

| Option | Decision |
|---|---|
| The highest earlier time, in each batch | Rejected. One run in the future would make every later proof read everything. |
| A record type with its own period | Rejected. A period in bytes or seconds suits one rate only. |
| A field of the record that follows each verified upload | Chosen. It needs no timer and no extra batch, and nearly each upload holds a table. |

An entry has at most 35 bytes, and a log without a reset has one. Beyond 16 entries the oldest are merged into one with
their lowest and highest time. A proof that overlaps the merged entry reads all of it.

## Expiry

A token of `rwal archive digest --archive` would cover a forged expiry record. Refusing to print one would leave a log that no
longer runs without any token. It is marked with `-store` instead, and excuses an expiry only if no supplied token precedes the record.
The first version set the mark only if the last header stated an expiry. A forger could append the record, wait for the next
token, and only then change the header and delete the objects. Every token from the store therefore has the mark.

A token that ends in expired history cannot be checked. Failing for it would force an auditor to sort tokens after each expiry,
so it is reported as `not checked` if another token of the same log covers the expiry.

## Restore

The first design proved only the end of a restore. The new log then inherited unproved facts, and its own tokens covered them:
a snapshot's consumers and runs of times, and an expiry that only a header stated.

| Option | Cost | Decision |
|---|---|---|
| Replay all proved batches | The retained history | Chosen. It works with tokens of 0.2. A restore without a token stays as fast. |
| Commit the digest of each snapshot | From that snapshot to the token | Not built. It needs a new field, and would also cover a history with an expiry or a gap. |

With `--verify-from` above 1 nothing is replayed, and the batch that `--to-lsn` cuts was at first not proved: it came from a
search by lsn, and the proof downloaded it again. The restore now compares that batch with the proof.

The property test over two branches found two more faults. `scripts/verify-archive` compared an ancestor's links after the
fork with the batches of the new log, and so rejected an intact store. A restore also inherited unexamined fields of the extent.

## End of an expiry

`rwal archive expire` took the end and its time from a link. A lowered time there expired recent commits, with a token of the
live log as evidence. The command now compares that point with its batch, unless status reports a loss and the batch is unreadable.

## Fields that were examined

| Object | Field | Effect of a forgery | Check |
|---|---|---|---|
| Data | Any byte of a batch | Another answer | The token |
| Data | Log id, start and end positions | None | The key and the batches |
| Data | Chunk ends, sizes, checksums, compression | None | The batches, on each download |
| Data | Start digest | None | The token |
| Data | Time runs | A read without a token omits commits | New: the batches |
| Data | Time of the last link | The same | New: the batches |
| Data | Other links | A longer or failed search | The linked object must end at that point. |
| Data | Expired point | Hides history | New: a record that the tokens accept |
| Data | End of the legacy history | A search by time skips commits | New: legacy batches have no time. |
| Data | Legacy digest | None | The token |
| Data | End of the last gap | A restore inherits a gap that does not exist | New: the batches |
| Data | A second object for the same batches | A search uses it, and a scan does not | Its batches, and now its header |
| Index key | Added or removed | Another head | The scan must reach the token. |
| Marker | Parent, inherited view, source | Other objects are read | The token |
| Fork mark, supersession mark | Any | Another branch is selected | The token. The printed `log_id` is the token's. |
| Snapshot | State | A restore gets other consumers or metadata | New: a replay of the batches |

## Limits

- No token proves that the time was not reset after it. A read fails if the store states such a run, but a forger can remove it.
- Without a table, expired history and a gap may have any times, so a read from a time prints the retained commits and fails.
  The first version took the last expired time as an upper bound, which a reset before it makes false. Headers state the earlier
  runs, but no token covers them, and an expiry record lacks its cutoff.
- A command without a token trusts the store. After an expiry or a gap, a restore trusts a snapshot, and says so.
