# client-8: permitted calls deadlocked or aborted in a callback

**Found by.** A model tester of the clients.

**Symptom.** `rwal_close_completion_queue` hung, and `list_lagging_consumers` aborted.

**Cause.** Both waited for the network thread.

**Fix.** The close does not wait there, and the list is published with each topology. The header now also excludes readers from
callbacks, because their calls wait for a node.

**Test.** `InterruptedCallerTest.CallbackCanCloseQueueAndListLaggingConsumers`.

**Cost.** None.
