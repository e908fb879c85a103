# runbook-3: nodes ignore a new authority of the store

**Found by.** A model tester (runbook).

**How it showed.** After the store's certificate had changed to an authority that was added to `ca_file`, every request of the running nodes failed.

**Cause.** libcurl caches the authorities for 24 hours.

**Fix.** The cache is disabled for a `ca_file`, as it was for etcd.

**Test.** `test_archiving_continues_after_the_authority_of_the_store_is_replaced`.

**Cost.** Each new connection parses `ca_file`.
