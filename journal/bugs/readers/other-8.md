# other-8: `rwal read --follow` exited if it started in an outage

**Found by.** A model tester of the clients and connectors.

**Symptom.** Exit status 1, although the command is documented to wait.

**Cause.** Only the reading of commits was repeated.

**Fix.** Every step is repeated after `unavailable` or `overloaded`.

**Elsewhere.** `rwal engine active --watch` had the same mistake.

**Test.** `test_follow_waits_through_an_outage_at_its_start`.

**Cost.** None.
