# lead-29: a lost machine's connections outlast 25 s

A model tester of open leads found `rwal engine retire` still refused 60 s after the loss of a machine.

**Cause.** Linux sends no keepalive probe while data is unacknowledged, and retransmits for about 15 minutes.

**Fix.** `TCP_USER_TIMEOUT` of 25 s. It runs from the first unacknowledged byte, so a message that is sent just before the last
keepalive probe extends the time to 50 s.

**Test.** `SocketTimeoutTest`.

**Cost.** A connection whose receiver reads nothing for 25 s while its window is full ends too. The client reconnects.
