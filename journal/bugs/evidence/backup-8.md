# An ancestor's expired token failed a verification

Found by a model tester (part: backup).

**Symptom.** After a restore and an expiry, `rwal verify` with all kept tokens reported `trimmed`.

**Cause.** It required a later token with the same `log_id`.

**Fix.** Both verifiers also list the token of an ancestor as `not checked`, if it ends at or before the fork.

**Test.** `ArchiveDeletionTest.AuditAcceptsAnExpiredTokenOnlyOfTheInheritedHistory`.

**Cost.** None.
