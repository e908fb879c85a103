# known-50: A token of the store seemed to authorize an expiry

Found by a model tester (part: known).

**Symptom.** `rwal verify` printed `expired` without any qualification.

**Cause.** An expiry that all tokens cover is accepted, and the output did not distinguish their kind.

**Fix.** Both verifiers list the authorization as `not checked` unless a token of the live log is given. The exit status stays 0, because
the history that the token covers is unchanged.

**Test.** `test_expiry_passes_a_corrected_future_time_but_no_store_token_authorizes_it`.

**Cost.** One more line of output.
