# known-49: `writable` stays true beyond its documented delay

A model tester of the recorded bugs found it. On an idle log it was true 3.9 s into a stall of all disks; the bound is 3 s.

**Cause.** The wait began only when a probe had been pending for `failure_timeout`.

**Fix.** It counts from a member's last completed flush, which heartbeats now report. An idle disk is probed at least every
second, so the bound holds for any `failure_timeout`.

**Test.** `WritableTest.IdleLogIsNotWritableThreeSecondsIntoAStallOfAMember`.

**Cost.** More probes if `failure_timeout` exceeds 4 s.
