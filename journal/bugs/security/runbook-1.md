# runbook-1: a final comment hides an appended revocation

**Found by.** A model tester (runbook).

**How it showed.** The deny list ended with a comment without a line break. The manual's command continued that comment, and the certificate kept committing.
For a certificate that expires after 2261, the command wrote an invalid line.

**Cause.** The check for a continued comment looked only at its last word, which is a time since the fix of access-8. `UtcTime` ends in 2261.

**Fix.** The check also looks at the word before `notAfter`, and the manual's command ends the last line first. Later years are parsed separately.

**Test.** `NamesInvalidLine` and `AcceptsLatestExpiryTimeAndEntryInComment`.

**Cost.** None.
