# runbook-12: the wallet serves a revoked certificate while its deny list is rewritten in place

**Found by.** A model, while it fixed [runbook-9](runbook-9.md).

**How it shows.** After the file is truncated, the wallet credits a deposit for a certificate that the file revoked.

**Cause.** It replaces its list after each call of `load_deny_list_with_expiry`.

**Open.** `TlsCredentials::reload_deny_list` should call a loader from `create_deny_list_loader`, which exists but has no caller or test yet.

**Test.** `tests/reproductions/runbook-wallet-readmits-during-rewrite`, as an expected failure.
