# backup-9: an expiry on a restored log made the replaced branch unverifiable

Found by a model tester (part: backup).

- **Symptom.** `rwal verify` with the token of the replaced branch reported a loss, with or without the expiry's token.
- **Cause.** The expiry deletes the shared prefix, but only the restored log records it, and all tokens had to match one history.
- **Fix.** With `--log-id`, a token of the live log of another branch is verified against that branch, and proves its expiry. The chain of the
  selected branch then starts at that point, which its own token proves. Without that token the error names the log that states the expiry.
- **Test.** `test_expiry_token_of_a_restored_log_proves_the_expiry_of_the_replaced_branch`.
- **Cost.** Such a verification downloads both branches.
- **Limits.** If the expiry has passed the fork, `verify` answers `trimmed`. `scripts/verify-archive` checks one history only.
