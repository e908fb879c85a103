# A reader in the archive never reached the live log

Found by a model tester (part: archive).

**Symptom.** With 200 ms for each request it got 3.7 MB/s.

**Cause.** One thread made three serial requests for each chunk.

**Fix.** Reads run concurrently and share a cache. Up to four sequential readers get a scan that downloads eight chunks ahead and reads each
header once.

**Test.** `ChunkCacheTest`.

**Cost.** Up to 64 MiB and 32 threads on a node whose archive is read.
