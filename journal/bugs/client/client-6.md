# client-6: no writer committed while flushes took 2.5 s

**Found by.** A model tester of the clients.

**Symptom.** `rwal append --timeout 45s` was refused with `unavailable`.

**Cause.** The client dropped its connection after at most 4 s without a message, and each new open needed two flushes.

**Fix.** After half of the receive timeout, the connection sends `WatchTopology`, which every release answers at once. It stays
open while the answers show a primary.

**Elsewhere.** Requests had the same timeout, and use the same probe.

**Test.** `ClientFaultTest.KeepsConnectionToPrimaryThatWaitsForItsDisks`.

**Cost.** Two small messages per second on a waiting connection.
