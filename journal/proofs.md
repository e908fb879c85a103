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

A token that ends in expired history cannot be checked. Failing for it would force an auditor to sort tokens after each expiry,
so it is reported as `not checked` if another token of the same log covers the expiry.

## Restore

A restore must not read the whole history. With a token it proves only its end: the digest that the new log inherits, and that
`--to-time` selects the same commit. An earlier commit that was altered then fails the new log's first verification.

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
| Snapshot | State | A restore gets other consumers or metadata | None. No proof uses a snapshot. |

## Limits

- No token proves that the time was not reset after it. A read fails if the store states such a run, but a forger can remove it.
- Without a table, only the last time of expired history is known, and a gap may have any times.
- A read without a token, and a restore's snapshot, still trust the store.
