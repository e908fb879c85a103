# core-10: a repair over a slow link restarts without end

A model tester of the core limited the only source to 1.5 Mbit/s. 1.8 MB were not repaired in 70 s.

**Cause.** A fetch was repeated after a fixed timeout. Its second reply looked like batches of another log, which restarts the
segment.

**Fix.** A reply that does not start at the expected batch is ignored. The timeout doubles at each expiry, up to 256 times
`failure_timeout`, so repeated fetches do not congest the link.

**Test.** `RepairerTest.IgnoresSecondReplyToRepeatedFetchAndExtendsItsTimeout`.

**Cost.** After a timeout, the same repair waits longer before it changes its source again.
