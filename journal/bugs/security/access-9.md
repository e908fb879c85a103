# access-9: the advised renewal ends the active instance

**Found by.** A model tester (access).

**How it showed.** After its old serial number was revoked, a renewed instance exited with `writer_fenced`.

**Cause.** The primary closed the lease connection, and took that for the holder's crash.

**Fix.** After such a close, the lease ends only at its timeout.

**Test.** `test_active_instance_keeps_its_lease_when_its_previous_certificate_is_revoked`.

**Cost.** A revoked instance without a renewal is replaced only after `lease_timeout`.
