# quorum-3: a repeated URL in `etcd.endpoints` made etcd unavailable for new processes

**Found by.** A model tester of the fixes of failover and etcd (quorum). The fix of [pair-1](pair-1.md) caused it.

**How it showed.** With the endpoints `[a, a, c]` and `c` down, a restarted node waited for etcd. Script: `quorum-duplicate-endpoint-blocks-etcd`.

**Cause.** The selector has one report for each URL, but required a majority of all entries.

**Fix.** The configuration drops repeated entries. Counting them twice would give a lone member a majority.

**Test.** `IgnoresRepeatedEtcdEndpoint`, which failed without the fix.

**Cost.** None.
