# Small batches share blocks of memory

## Problem

A node caches 96 MiB of batches, so the allocator returns memory that was last used over a second ago. Its free list, the copy into the buffer and the reference count all miss every cache.
An atomic increment also waits for the preceding stores. Under the platform load, the allocator was 4-6% of a handler, and `BatchBuilder::build` and eviction 2% more.

## Options

| Option | Decision |
|---|---|
| A smaller cache | No. A line stays in the CPU caches for about 8 ms, and a spare is fed every 30 ms. |
| A block for each log, and runs of batches as one unit | Not built. It changes every user of `Batch`, and gains nothing with 10,000 logs, where most runs have one batch. |
| A block of 64 KiB for each thread | Chosen. It changes two call sites. |

One retained batch keeps its whole block, and the volume retains a quiet log's batches until their write-back. The blocks are therefore bounded by twice the cache, beyond which buffers are allocated as before.
Frames from clients stay outside: they are released within the round, so the allocator now reuses warm memory for them.

`BatchBuilder::build` also copied with `std::ranges::copy`, which libstdc++ 12 compiles to a loop for `const char*`. It had 1.35% of all twelve handlers.

## Result

In two profiles of the platform load, the allocator fell from 3.9% to 2.7% of a handler, and `BatchBuilder::build` from 1.35% to under 0.3%, part of which moved into `memcpy`. Fewer control ticks also allocate less,
so the blocks' own gain is not known. A node's memory stayed at about 320 MiB.
