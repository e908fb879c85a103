# access-4: pipelined status requests took the primary's memory

**Found by.** A model tester of certificates and access.

**How it showed.** 12,000 unread status requests of one `read` client took 400 MiB and caused an epoch change.

**Cause.** A node answered all requests of a round before it applied its limit on unsent output or sent a heartbeat.

**Fix.** Requests with large answers wait in a bounded queue. Each group of events serves four of them, in turn by connection.

**Elsewhere.** The queue has the history and the lists of clients, consumers and writers too. At most 64 of the last two wait for the
standby.

**Test.** `unit/node/query_queue_test.cpp`.

**Cost.** None.
