# client-1: a disk stall expired the generations of waiting writers

**Found by.** A model tester of the clients, and one of the limits (stress-2).

**Symptom.** With 10,000 writers and a stall of 10 s, most pending commits ended as `expired`, and `resolve_commit` could not
decide them.

**Cause.** Each reconnection added one generation for each writer, which no client learned of or released. The writer table then
expired its least recently used entries: those with the pending commits.

**Fix.** The primary forgets a generation whose connection closes before `WriterOpened`. It also selects the expiring generations
itself (`GenerationExpiry`), and records each as a close record, which release 0.3 applies too. It never selects one that a
connected writer uses, and refuses opens with `overloaded` while those fill the table. Generations of disconnected writers and
those that only `resolve_commit` needs share the rest evenly. Changing the table's own rule was rejected, because the log does not
show which writers are connected.

**Elsewhere.** The table of request results expires by count too, but refuses a copy whose result may be gone.

**Test.** `ClientFaultTest.ConfirmsCommitsOfWritersThatReconnectDuringStall` and `KeepsEmptyGenerationsOfConnectedWriters`.

**Cost.** One close record for each expired generation, and about 3 MiB on the primary for a full table. A writer that is cut off
cannot be told from a crashed one, so its generation still expires after thousands of later ones.
