# lead-19: `node remove` beside a stalled spare stops all commits

A model tester of the unrun leads found it. The removal of the standby succeeded, and the primary ended the working pair for a
spare that could not flush.

**Cause.** The command and the policy both counted a stalled node as a replacement.

**Fix.** The command counts only nodes that are neither stalled nor stopped. The policy keeps a removed or exiting member until
its replacement is not stalled.

**Test.** `test_standby_is_removed_only_while_the_spare_can_flush` and
`FailoverPolicyTest.RemovedStandbyStaysWhileTheSpareIsStalled`.

**Cost.** None.
