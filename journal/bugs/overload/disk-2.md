# disk-2: clients listed only a prefix of the lagging consumers

A model tester of disks asked new clients for 100 lagging consumers. Clients of 0.3 were affected too.

**Cause.** The fix of stress-8 sent a prefix, which clients returned as the list.

**Fix.** A message has the whole list or none. A first answer has it within a limit per tick, and a client reports a checkpoint
request only together with its list. Clients of 0.3 get the whole list in each message.

**Test.** `TopologyBroadcasterTest`, and `ReportsCheckpointRequestOnlyWithWholeConsumerList`.

**Cost.** With very many clients, a list above 2 KiB and its request arrive later, at 1 MiB per tick. Each probe of a client of
0.3 costs a whole list.
