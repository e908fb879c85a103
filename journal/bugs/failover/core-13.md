# core-13: a switchover can pair two nodes of one rack

A model tester of the core found it. So did one of the operator's tools (operator-12). The target of a pending switchover
restarted with the primary's rack, and became the standby.

**Cause.** The rack was checked only when the request arrived.

**Fix.** The policy repeats all checks of the target at each evaluation. `EpochChange` also reserves no epoch for a standby in its
own rack, so P1 no longer depends on the policy. That only removes behaviors from the modelled steps.

**Test.** `FailoverPolicyTest.DefersSwitchoverWhileTargetIsInTheRackOfThePrimary` and
`EpochChangeTest.ReservesNoEpochWithAStandbyInItsOwnRack`.

**Cost.** None.
