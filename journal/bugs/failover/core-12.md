# core-12: a lossy primary stays if the nodes are in two racks

A model tester of the core found it. With two nodes in each of two racks, a primary that lost 4% of its packets kept its role.

**Cause.** The trial considered only spares outside the primary's rack, although the successor needs one outside its own.

**Fix.** The trial and the `slow_link` problem also consider spares in the primary's rack.

**Test.** `TwoRackTest.LossyPrimaryIsReplacedByTheSpareInItsRack`.

**Cost.** None.
