# `rwal recover`, and what the storage tests found

## Problem

The one surviving directory may have a damaged segment, a damaged tail, or a snapshot from beyond its log. The new standby
starts empty and copies the retained log, so a single unreadable segment would block the first epoch for good.

## Options

| Option | Why not, or why |
|---|---|
| Refuse a damaged directory | Leaves the operator with no way forward when there is no archive. |
| Always end the log at the first damage | A flipped bit in a checkpointed segment would discard up to `log_budget` of newer commits. |
| Always trim through the last damage | Leaves a gap after a consumer's checkpoint, so the engine cannot replay. |
| **Trim recyclable damage, and end the log at any other** | All loss that matters is one suffix, which `--accept-loss-after LSN` names. |

The order of writes is archive marker, identity, log, etcd record. The log is rewritten as committed, which would be unsafe
under the old `log_id`; between the identity and the record, the node refuses to start.

A snapshot beyond the kept log cannot be undone exactly. If the log is untrimmed, the state is replayed from its first batch.
Otherwise consumers are limited to the log's end and all writers expire.

## Findings of the storage tests

- Flipping a bit in each byte of a flush showed that damage to the first header of the newest segment hid the whole segment: the
  log became up to one segment shorter with no tail damage. Recovery now searches such a file for later flushes.
- The scrub noticed deleted segments but not a deleted identity or snapshot, and the node then could not restart.
- Expected but not found: a failure at a crash point. Each I/O operation of 11 changes, with 20 tearing patterns each, and 61,200
  random commands passed on their first run; the simulator had run on the same code before.

## Fuzzing behind checksums

Nearly every mutation fails a CRC32C. A build-time switch would put fuzzing code into the product, and a custom mutator would
repeat each format. Instead the fuzz targets link with `--wrap=crc32_iscsi`, which makes every checksum zero.
