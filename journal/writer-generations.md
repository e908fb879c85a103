# Exactly-once commits across failover

**Problem.** A client must learn which sent commits survived a failover, and a refusal must be final even if it comes
from a stale primary.

1. *Resume the same generation on the new primary and drop duplicates.* No log record per reconnect. But a commit can
   then be in flight to two primaries, so neither can refuse it on its own.
2. *Bind a generation to one connection.* Chosen. Each commit id is sent once, so whichever node holds the connection
   can refuse it from memory. A reconnect costs one committed record, about 1 ms.

The writer table is applied at commit, so truncation needs no undo. The first sketch tracked uncommitted opens and closes
in side tables, and missed the case of an open that commits while a fence of the same name is already in the tail. The
primary now keeps a second copy of the state, applied at append, and defers every answer until its inputs commit.

The initial design had idle writers expire by a control record. The table instead evicts its least recently used quarter when it
exceeds a count. That needs no clock and no log space, so it also works on a full log; forgetting only turns an answer
into `unknown(expired)`.
