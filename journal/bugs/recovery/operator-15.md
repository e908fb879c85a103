# operator-15: a copy reached production through a node record

**Found by.** A model tester of the operator's tools.

**How it showed.** A test copy with its own etcd and addresses connected to production's spare. Production's clients then committed to the
copy, and the copy's clients to production.

**Cause.** A node dialed and published the address of every node record in its log, and accepted a silent peer's name from any address.

**Fix.** A record from before a node's start is used only if the last epoch start lists both nodes at their addresses, or if a connected
peer receives that node's heartbeats. A hello with a known name must come from an address that the configuration, the log or etcd has for
it. The first rule also protects an original that runs 0.3.

**Elsewhere.** The topology, the status and epoch start records all take their addresses from `PeerTable::list_addresses`. An id in etcd's
record was rejected as a design, because a copy of etcd has the same id.

**Test.** `unit/node/peer_address_test.cpp`, and `test_copy_of_the_members_does_not_connect_to_the_recorded_spare_of_the_original` in
`cluster/test_log_identity.py`.

**Cost.** A spare that changes its address needs `rwal node add`, as a member does. A stopped node that only a record names can be missing
from `rwal node list` after a restart.
