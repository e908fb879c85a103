# state-1: a late copy of an open fences the next holder

A model tester of the fixes of the engine host found it. After a partition, a retransmitted `open_writer` fenced a later, healthy
holder of the name.

**Cause.** A merge dropped six lines of an earlier fix. [The entry on it](../../untracked-writer-opens.md) has the details.

**Fix.** Those lines are restored.

**Test.** `ClientFaultTest`.

**Cost.** None.
