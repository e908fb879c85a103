# Archive layout and upload

## Problem

The archive must take 225 MB/s for as long as a checkpoint lasts, in about 100 MiB of a node's memory. A reader must find
any lsn among millions of objects. Uploaders change at any time, and an old one may still be writing.

## Finding an object

| Option | Cost of a lookup | Verdict |
|---|---|---|
| A list of objects in the log's snapshot | None | The snapshot grows forever, and a restore cannot use it. |
| One directory, sorted by name | One request on S3, but a whole `readdir` on a file system | Grows with the history. |
| Binary search over one key order | About 30 listings for the other order | Too slow on S3. |
| Two key orders, split into directories of at most 1,000 numbers | One listing | Chosen. It costs one empty object for each object. |

Only the last one was built. Keys start with the *last* lsn or batch_index, because a listing only moves forward.
Verification follows the chain backward for the same reason: the end of an upload is exactly the end of an object,
whereas many stale objects can share its start.

Objects are cut at multiples of the log offset, not at a size counted from the upload's start. Retries and competing
uploaders then write identical objects, and overlaps stay inside one 16 MiB interval.

The first version wrote each index entry right after its object. With several objects in flight, a crash could then leave
a later object indexed without an earlier one, and a restore would have produced a log with a gap. Objects are still stored in
parallel, but index entries are now written in order.

## Reads

A 32 MiB cache of whole objects holds two, so a third sequential reader would download 16 MiB for each request. Each header
therefore lists chunks of 2 MiB, which are downloaded by range and cached. The same memory serves about 15 readers.

## Objects in flight

512 MiB of incompressible 30 KB batches, uploaded and then read by a small program on the archive library. Three
alternating runs on an 8-core virtual machine that other jobs shared. SeaweedFS 4.18 ran on loopback without TLS.

| Store | Objects in flight | Upload, MB/s | Read, MB/s | Peak resident, MiB |
|---|---|---|---|---|
| ext4 | 1 | 580, 948, 974 | 1220, 1876, 399 | 46 |
| ext4 | 3 | 888, 919, 825 | 1380, 703, 382 | 74-94 |
| SeaweedFS | 1 | 88, 115, 131 | 198, 259, 193 | 75-85 |
| SeaweedFS | 3 | 266, 305, 314 | 240, 256, 228 | 80-81 |

One request at a time cannot keep up on S3, and three can. A local disk gains nothing. Reads are not prefetched, so on a
store with a long round trip they will be slower than the peak commit rate.

## In a cluster

Three runs at 250,000 commits/s with `log_budget=1GB`, a held checkpoint and a `file://` archive on ext4. Other jobs kept the load
average at 8-11 on 8 cores.

| Flush delay | Duration | Archived by the end | Refused with `log_full` |
|---|---|---|---|
| 500 us | 15 s | 1.7 GiB | 13% |
| 500 us | 12 s | 1.7 GiB | none |
| 0 | 12 s | 1.3 GiB | 7% |

The upload fell behind the log in all three. The guess was that each 256 KiB read of the spare's log waits for a flush of the same
disk, but the run without a flush delay was no faster. CPU contention may hide the cause; this needs a quiet machine.

## libcurl 7.88 and SigV4

This version signs the query as it is given and adds no `x-amz-content-sha256` header. The store sorts and encodes the query
and hashes the body itself. `UNSIGNED-PAYLOAD` would save the hash, but the verifying node reads only headers and sizes, so
the server's check of that hash is what protects the batches in transit.
