# runbook-4: a client loads a renewal for another log

**Found by.** A model tester (runbook).

**How it showed.** A renewal without `--log-name` replaced the working certificate of an engine, which exited at the next switchover.

**Cause.** Only nodes compared the subject of a renewal with an expected one.

**Fix.** A reload fails if the certificate's `log_name` differs from the previous one.

**Test.** `ReloadRejectsCertificateOfAnotherLog`.

**Cost.** None.
