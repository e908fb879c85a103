# stress-11: a stalled spare outranks a working node

A model tester of limits and stress found it. After a restart of a member with a full file system, every attempt chose the stalled
spare and timed out.

**Cause.** `rank_partners` compared space before stalls, and nothing remembered a failed attempt.

**Fix.** Stalled nodes rank last. After two timeouts with one standby, a candidate tries the next.

**Test.** `FailoverPolicyTest.NodeWithoutSpaceOutranksAndReplacesAStalledNode` and
`DroppedFrameTest.CandidateTriesAnotherStandbyAfterTimeouts`.

**Cost.** A standby that needs more than two attempts can lose its turn to one that is further behind.
