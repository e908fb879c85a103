# state-2: the limit on writers is not enforced

A model tester of the fixes of the engine host found it. 34,000 connected writers were admitted to a table of 32,768.

**Cause.** A merge dropped six lines of an earlier fix. [The entry on it](untracked-writer-opens.md) has the details.

**Fix.** Those lines are restored.

**Test.** `ClientFaultTest`.

**Cost.** None.

**Open.** Its script still opens 34,000 writers without a refusal. The cause is not known.
