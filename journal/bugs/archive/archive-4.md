# archive-4: No search found a second upload

Found by a model tester (part: archive).

**Symptom.** A lost object was uploaded again, merged with 270 small successors, and its commit stayed unreadable.

**Cause.** Links led into the first upload, where a search saw 32 keys and took 128 steps.

**Fix.** A failed search lists all keys that can cover the first link after its target.

**Test.** `ArchiveChainTest.FindsASecondUploadThatMergesManySmallObjects`.

**Cost.** More listings in a search for a lost object.
