# connector-6: with TLS, a reader waited 1.4 s for a paused node

**Found by.** A model tester of the clients and connectors.

**Symptom.** Without TLS it moved after 300 ms.

**Cause.** A pending handshake does not count as silence.

**Fix.** After 25 ms without an answer, the reader probes the node on the topology's connection, and leaves it if that stays
silent for 300 ms. A node that is only busy with handshakes answers, so readers add no handshakes to a backlog.

**Test.** `HandshakingReaderTest`.

**Cost.** None.
