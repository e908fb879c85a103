# stress-5: at max_connections, nobody commits after a failover

A model tester of limits and stress ran as many clients as `max_connections`. After a switchover, every commit got `overloaded`.

**Cause.** Each client watches the topology of every node. Those connections filled the standby, and a client within its minimum
share never lost one.

**Fix.** A connection for commits, or a further connection of an admitted client, replaces that of a client which only watches
this node. A reader does not, and the shares still apply, so two clients never replace each other in turn.

**Test.** `SharedLimitTest.WriterReplacesClientThatOnlyWatches`.

**Cost.** At the limit, an idle client can lose its connection to one node.
