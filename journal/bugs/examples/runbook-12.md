# runbook-12: the wallet served a revoked certificate while its deny list was rewritten in place

**Found by.** A model, while it fixed [runbook-9](../security/runbook-9.md).

**How it showed.** After the file was truncated, the wallet credited a deposit for a certificate that the file had revoked.

**Cause.** It replaced its list after each call of `load_deny_list_with_expiry`.

**Fix.** It reloads through `create_deny_list_loader`, which has the rule of the nodes.

**Test.** `test_revocation_outlasts_a_rewrite_of_the_deny_list` in `cluster/test_wallet_server.py`, which failed without the fix.

**Cost.** Undoing a revocation takes 10 s longer.
