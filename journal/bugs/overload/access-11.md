# access-11: one metrics request took hundreds of MiB

**Found by.** A model tester of certificates and access.

**How it showed.** A chunk header without an end raised a node's memory by twice its size.

**Cause.** The request buffer had no maximum.

**Fix.** It is limited to 16 KiB.

**Test.** `test_metrics_endpoint_does_not_buffer_an_endless_chunk_header` in `cluster/test_access_limits.py`.

**Cost.** None.
