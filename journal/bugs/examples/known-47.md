# known-47: The audit passes payouts that it has not checked

Found by a model tester (known issues).

**Symptom.** `audit` exited with 0 although all payouts were below the id window, and one was never made.

**Cause.** It only counted them.

**Fix.** It finds them in the log from lsn 1, and fails if that history is gone.

**Test.** `test_audit_checks_payouts_below_id_window`.

**Cost.** A second replay if there are such payouts.
