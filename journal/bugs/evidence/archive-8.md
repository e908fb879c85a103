# archive-8: The auditor's script rejected an intact archive

Found by a model tester (part: archive).

**Symptom.** After an outage with the override, it reported another digest than the token's.

**Cause.** It hashed every object, also an unrecorded one within the gap.

**Fix.** It follows the links from the token's object, omits the gaps and prints them. It also accepts a damaged object whose batches
another one has, and reports a header without a field as damage.

**Test.** `test_both_verifiers_ignore_an_object_in_a_gap_and_a_replaced_one`.

**Cost.** One more digest in memory for each batch.
