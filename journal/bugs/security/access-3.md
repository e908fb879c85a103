# access-3: a node loaded a renewal that fails verification

**Found by.** A model tester of certificates and access.

**How it showed.** A certificate without a key usage, or from an unknown authority, replaced a working one. Status had no problem, and new
connections failed.

**Cause.** The reload checked only the validity period.

**Fix.** The reload verifies the chain as a client, and a node's also as a server. It still accepts the new files if the previous ones fail
too, because `ca_file` may hold only the other side's authority.

**Elsewhere.** Clients and etcd's client certificate use the same store. The wallet has the same check.

**Test.** `test_renewal_without_a_key_usage_leaves_the_previous_certificate_in_use` in `cluster/test_access_limits.py`.

**Cost.** None.
