#!/usr/bin/env python3
"""Usage: prefault_memory.py GIB SECONDS. Pre-faults GIB of memory for later allocations, for SECONDS.

In a virtual machine with free page reporting, the first write to a page of an entirely free 2 MiB block
causes a slow hypervisor fault. Retaining one page per block keeps the released pages resident.
"""
import mmap
import sys
import time

BLOCK_BYTES = 2 << 20
MADV_COLD = 20  # Splits a transparent huge page when applied to a part of it.

if len(sys.argv) != 3:
    sys.exit(__doc__)
region = mmap.mmap(-1, int(sys.argv[1]) << 30, mmap.MAP_PRIVATE)
region.madvise(mmap.MADV_HUGEPAGE)
for offset in range(0, len(region), BLOCK_BYTES):
    region[offset] = 1
for offset in range(0, len(region), BLOCK_BYTES):
    region.madvise(MADV_COLD, offset, mmap.PAGESIZE)
    region.madvise(mmap.MADV_DONTNEED, offset + mmap.PAGESIZE, BLOCK_BYTES - mmap.PAGESIZE)
print("ready", flush=True)
time.sleep(int(sys.argv[2]))
