# The test of both verifiers sometimes had no gap

`test_both_verifiers_ignore_an_object_in_a_gap_and_a_replaced_one` failed once in CI.

**Cause.** If the trim ended inside the first object, the uploader still held that object and stored it after the outage. The archive
then had no gap, and both verifiers were right. Smaller appends reproduce this.

**Fix.** The test restarts the nodes before the outage ends. Its assertions are unchanged, and it also passes with the smaller appends.
