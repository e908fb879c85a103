# stress-8: many lagging consumers make nodes close healthy clients

A model tester of limits and stress used 1,024 consumers with names of 256 bytes, and 300 clients. At half of the budget, commits
stopped and a node exceeded 1 GiB.

**Cause.** Each topology carried all names, and went to each client at each checkpoint and each probe.

**Fix.** Answers and changes carry the slowest 2 KiB of the list. `TopologyBroadcaster` sends a longer list whole to the watchers
in turn, at most 1 MiB in each tick. The client continues a prefix with the last whole list.

**Test.** `TopologyBroadcasterTest`, and `test_client_gets_a_long_list_of_lagging_consumers_whole`.

**Cost.** The end of a long list arrives later: the limit allows 60 lists of the largest size in a second. A client of 0.3 sees
mostly the prefix.
