# client-2: a failed `open_writer` later fenced the holder

**Found by.** A model tester of the clients.

**Symptom.** An open failed during a partition and was repeated with success. Seconds later the writer got `writer_fenced`.

**Cause.** The kernel retransmitted the first `OpenWriter` on the closed connection, and the primary gave the name to it.

**Fix.** The first open of a name carries the deadline that client-11 describes. An open that follows unanswered copies leaves a
request record, so that those copies cannot take the name back from a later holder. After unanswered copies, `log_full` ends the
call only at its deadline.

**Elsewhere.** A late reopening by the holder closes only a generation that it has already left. A late anonymous open affects no
other writer.

**Test.** `ClientFaultTest.IgnoresOpenThatArrivesAfterItsTimeout` and `IgnoresOpenThatArrivesAfterItsLaterCopy`.

**Cost.** Three optional fields. Both the client and the primary need this release.
