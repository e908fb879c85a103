# engine-6: Instances skip confirmed commits and take over

Found by a model tester (engines).

**Symptom.** An instance had a wrong total after `rwal upgrade`, after a wider prefix, or with commits from before the first
takeover.

**Cause.** Format 2 recorded no prefix, a matching commit that the active instance had skipped was skipped silently, and
commits before the first period were not checked.

**Fix.** Format 2 records prefixes (known-13). Any disagreement with the active instance's prefix ends the host. The first
period also covers all earlier commits, and an instance that has read those with another prefix ends without a checkpoint.

**Limit.** An instance that saves a checkpoint and stops before the engine's first takeover is not checked for the commits in
that checkpoint, except as in engine-20. See engine-21.

**Test.** `CommitSelectorTest`.

**Cost.** A wider prefix cannot pass commits that only it matches, until it has taken over (upgrade-1).
