# history-2: a switchover to a full spare causes about 100 epoch changes

A model tester of recorded histories found it. The primary alternated between the switchover and the replacement of a standby
without space for 5 s.

**Cause.** The switchover accepted a target that the policy replaces at once.

**Fix.** It refuses a stalled target, and one without space while another partner has space. A pending switchover waits under the
same conditions.

**Test.** `FailoverPolicyTest.RefusesSwitchoverToANodeWithoutSpaceUnlessNoPartnerHasSpace`.

**Cost.** None.
