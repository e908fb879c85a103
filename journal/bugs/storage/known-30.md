# known-30: A full log refuses the checkpoint that would free it

Recorded by the simulator, and listed by a model tester (records).

**Decision.** The reachable cases were client-23, stress-4 and lead-23, which are fixed and have their own tests. The remaining
condition is that no second node can store the checkpoint's record, because its file system has neither the reserve nor room for
a segment. That is no bug: a release must be durable on two nodes before a segment is recycled, or a failover would bring back
a consumer whose commits are gone. The refusal is explicit, nothing is lost, and free space ends it.

**Not run.** A snapshot above 10 MiB on a full file system. That case is known only from reading.
