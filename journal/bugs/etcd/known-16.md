# known-16: the checks of idle logs overload etcd

**Found by.** A model developer, in the benchmark `idle-logs`.

**How it showed.** With 32 idle logs and TLS on 8 cores, the periodic etcd checks saturated the machine, heartbeats were late, and epochs changed.

**Cause.** A check repeated its request on a new connection after 50 ms, like an epoch change. A slow etcd got up to 17 handshakes for each check, which
slowed it further.

**Fix.** The check of the record and the member monitor divide their timeout of 3 s among the endpoints. Epoch changes keep the interval of 50 ms.
The benchmark, which needs 24 GiB and the whole machine, was not repeated.

**Test.** `PeriodicChecksOpenAtMostTwoConnectionsToSlowEndpoint` and `PeriodicCheckBypassesSilentEndpoint`.

**Cost.** If its endpoint becomes silent, one check of the record takes up to 1 s longer, and so does the stop of a superseded pair.
