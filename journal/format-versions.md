# Formats that can change

## Problem

In 0.1 every stored structure was its C++ members in order, so none could gain a field. A record of an unknown type failed to decode,
and recovery took that for a torn flush and overwrote it.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Old data | Convert the directory; read both formats | Read both. Batches are chained by checksum and equal on all nodes and in the archive, so a conversion would rewrite all of them at once. |
| Raising the directory's version | A new `identity` by rename; overwrite its two copies | Overwrite. A rename needs 8 KiB, and a log on a full file system must start. A damaged copy is overwritten first, so a torn write leaves an intact one. |
| When to raise it | At open; after recovery | After recovery, which now precedes every write. 0.1 wrote the probe and extended the snapshot files first. A directory that 0.2 cannot open stays usable for 0.1. |
| Where `format_version` lives | etcd; a control record | A control record. It is ordered before every entry that needs it, and snapshots, reseeds and restores carry it with no further code. |
| Excluding the previous release after `rwal upgrade` | Raise the identity again; refuse the record | Refuse the record. Recovery always meets it or a snapshot with its version, and the same check rejects it on the wire. |
| An unreachable node during `rwal upgrade` | Use its last known release; fail | Fail, unless the result cannot depend on it. It may have been rolled back meanwhile. |

## Valid checksum, unknown content: the other cases

| Where | Before | Now |
|---|---|---|
| Frame header of another version | Torn flush, or an unused segment: overwritten | `unsupported_version`, but only with the segment's nonce or at offset 0. A stale payload can hold any header. |
| Batch flag that changes the bodies | The body check failed first: damage | The header's checksum and version are checked first |
| Flush after a damaged one | Ignored, then zeroed | The node does not start |
| Undecodable snapshot or snapshot state | Fell back to the older file and overwrote the newer, or `corruption` | The node does not start |
| One unknown copy of the identity | The scrub overwrote it | The node does not start |
| Identity with an unknown field | The scrub would have dropped the field | Kept |
| Read or scrub before the snapshot | Segment marked damaged, and repaired | Error; the scrub continues with the next segment |
| `rwal verify`, `rwal recover` | "Damaged"; a recovery cut the log there | Error |
| Archive marker, object header, snapshot | `corruption`, which the catalog skips | `unsupported_version` |

The review of the tagged codec found that an empty control record decoded as an epoch start, that a second alternative replaced
the first, and that nested lists and repeated field numbers compiled. The first two are errors now, and the others do not compile.

One wrong guess: comparing decoded identities instead of bytes left a flipped bit in the padding unrepaired. The simulator found it.

## Tests

`Format1UpgradeTest` fails each write of the first start in turn, for 18 seeds, with either identity copy damaged beforehand or neither. While
0.1 would accept the identity, all other files must be unchanged. The program of 0.1 was run once on an upgraded directory: it exited
with `unsupported_version` and wrote nothing.

The fixture of 0.1 has three directories of 256 MiB, the smallest budget, and 217 commits, of which 28 exist only in the archive. It takes 127 kB
with zstd. Each later release should add its own with `tests/cluster/fixtures/create_release_fixture.py`.

| Build of the next release | Files to compile | Verdict |
|---|---|---|
| Add a member to a shared struct | All that include `batch.h` | Not built: nearly a second full build |
| `#ifdef` in production code | Few | Not built: test code in the product |
| Edited copies of five files that change no existing layout | 22, at `-O0` | Chosen. The encoder adds its field to every tagged struct, which covers more than one member would. |

With the new record written before `rwal upgrade`, the test fails at the rollback, as it must.
The first run of the rolling upgrade test found that every switchover hung, after an unrelated change of the failover policy.

## The format of a new log

| Option | Verdict |
|---|---|
| The first primary of an empty log writes the newest format | It would end the rollback of an empty log of 0.2. |
| `rwal init` stores `initial_format_version` in etcd, and the first batch sets it | Chosen. The record of an earlier release lacks the field. A connected node of 0.2 lowers the version. |

`rwal recover` and `rwal restore` keep the version of the history that they keep, so neither ends a rollback.
