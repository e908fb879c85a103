# other-9: idle connections make /livez fail

**Found by.** A model tester (lead).

**How it showed.** With 256 idle connections to `metrics_address`, a probe of `/livez` was closed, so a supervisor would restart a healthy node.

**Cause.** At the limit the server closed each new connection.

**Fix.** A new connection replaces the oldest.

**Test.** `test_idle_connections_do_not_exclude_a_liveness_probe`.

**Cost.** A request that takes longer than the arrival of 256 further connections is closed.
