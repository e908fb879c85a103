# lead-31: An expiry kept the object with a restore point

Found by a model tester (part: lead).

**Symptom.** Its expired commits stayed in the store.

**Cause.** Only objects that end at or before the fork were deleted.

**Fix.** That object is deleted once the expiry has passed the fork and none of its times is later than the expired history.

**Test.** `ArchiveDeletionTest.ExpiryDeletesTheObjectWithAForkOnceAllItsTimesHaveExpired`.

**Cost.** The replaced branch loses its commits in that object, which are as old as the expired ones.
