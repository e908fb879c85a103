# runbook-9: a revoked certificate committed while the deny list was rewritten in place

**Found by.** A model tester of the manual's procedures.

**How it showed.** During `COMMAND > denied.txt`, the log confirmed a commit of a client that both versions of the file revoke.

**Cause.** Nodes, clients and the wallet replaced their list after one read, and a truncated file is valid.

**Fix.** `EffectiveDenyList` adds entries at once. It removes one only after the file's entries have been valid and unchanged for 10 s, and
never for a file of 0 bytes, so a slow or failed producer lifts nothing. `create_deny_list_loader` gives an engine's server the same rule.

**Limit.** A reader cannot distinguish a complete file from a valid beginning that stays unchanged for 10 s, and a process that starts during the
rewrite has no previous list. The manual therefore says to replace the file by a rename.

**Test.** `EffectiveDenyListTest`, and `test_revocation_outlasts_a_truncated_deny_list_and_ends_with_a_complete_one` in `cluster/test_revocation.py`.

**Cost.** Undoing a revocation takes 10 s longer. Removing the last entry needs a file with a comment or a blank line.
