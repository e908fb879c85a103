# An expiry test failed now and then, because the S3 server stalled uploads after its start

Found by CI.

**Symptom.** `test_expiry_deletes_a_version_behind_a_delete_marker_and_keeps_a_permanent_lock` found one version of a data object after its
expiry. It passed in 24 repetitions, and a loop of its second half passed 161 times.

**Cause.** Once it has a volume, the master of SeaweedFS 4.18 rejects assignments until 15 s after its start (`Topology.IsWarmingUp`). Uploads
stalled for that time, and the node repeated them. The server's log shows a second PUT of the same key that ends within 0.5 s of the expiry's DELETE.
If it ends after the DELETE, `If-None-Match` passes and the object exists again. That order was not reproduced; it explains why one version remained, and not the test's two.

**Fix.** `seaweedfs.start_server` returns only after the warm-up. The test is unchanged. The server's log then shows no second PUT.

**Limit.** No client can cancel a request that a server has received. This needs an expiry within seconds of the upload, which the default
`min_archive_retention` of 30 days excludes, and the next expiry deletes the object.

**Wrong guesses.** The order in which versions are deleted; an upload after a rewind (an expiry trims the log, so none can reach the object).
