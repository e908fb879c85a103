# Resident memory of a node

**Problem.** After two 8 s runs at 250,000 commits/s, the nodes had 600-644 MiB resident, against a limit of 512 MiB.
The live data is the 96 MiB batch cache and a few buffers, and the figure did not fall or grow when idle.

| Allocator | Peak resident, 15-16 s at 250,000/s |
|---|---|
| glibc with `M_MMAP_THRESHOLD` 8 MiB and `M_TRIM_THRESHOLD` 32 MiB | 600-644 MiB |
| tcmalloc (`libtcmalloc_minimal`), same binary | 174-212 MiB |

So it was the allocator, not a leak. Network threads allocate batches of every size and other threads free them, which
suits one central heap better than per-thread arenas. Only the `rwal` program links tcmalloc; the client library leaves the
choice to the application.
