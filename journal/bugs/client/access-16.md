# access-16: the benchmark left a consumer that held the log

**Found by.** A model tester of certificates and access.

**How it showed.** With a `write` certificate, `rwal bench` exited with 0 and could not remove its consumer.

**Cause.** A removal needs `admin`, which nothing checked before the run.

**Fix.** The benchmark tries the removal before it creates the consumer, and fails if that is denied.

**Test.** `test_bench_without_the_admin_role_changes_nothing` in `cluster/test_access_limits.py`.

**Cost.** With TLS, `rwal bench` needs an `admin` certificate.
