# pair-2: after an overwrite in place, only the last segment is repaired; later commits stay unrecoverable on that member

**Found by.** A model tester of failover, storage and etcd. **Open:** no fix has been tried yet.

Script: pair-overwritten-earlier-segments-leave-one-copy. Variant of record-3 (03493b8).
- Promise: P1, B17; docs/disk-format.md "To notice files that were overwritten in place ...".
- Trigger: as record-3 (`cp` of a backup over the running standby's files), but the log has grown by three segments (26 MB) since the backup.
- Effect: the node logs "damaged; repairing it" and "repaired" for the last segment only. Three earlier segments stay overwritten. A payout is confirmed 3 s later at lsn=425, status has no problem and can_fail_over=true, but 8 s after the overwrite `rwal recover` on that member keeps only lsn 297. `rwal inspect` prints last_lsn=425, so record-3's script cannot see it. It lasts until the regular scrub cycle reaches those segments.
- Cause: src/storage/log_store_repair.cpp:59 scrub_previous_end marks only the segment of one batch.
- Possible fix: after any damage is found, check the last flush of every segment (or walk backwards until one is intact).
- Suggested rank: 3-4 (one disk fault, which the assumptions allow until the repair).
- Repeated 3 of 3 (in a further run, still unrepaired after 45 s on an idle 106 MB log); --control gives 0.
