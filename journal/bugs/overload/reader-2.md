# reader-2: a process gained a node's disk bandwidth with more readers

**Found by.** A model developer, by running the case of [known-41](known-41.md).

**How it showed.** From a disk of 16 MB/s, a process with one reader got 343 commits, and one with eight got 2,479.

**Cause.** Reads of the store started in the order of their arrival, and each reader has one.

**Fix.** Processes take turns, as they do in the archive. While several compete, each has one started read, because a lone reader cannot have more.
The same script now gives 1,434 and 1,386.

**Test.** `ReaderServiceTest.SharesTheStoreEquallyBetweenProcesses`, and `known-readers-gain-bandwidth --disk`.

**Cost.** For 16 reads after another process's read, a process cannot overlap its own.
