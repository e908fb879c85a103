# core-3: a spare's stalled disk blocked every replay

**Found by.** A model tester of the core.

**Symptom.** `rwal read` printed 0 of 40 commits while two nodes were healthy.

**Cause.** The node sent keepalives during its pending read, so the reader never left it.

**Fix.** A reader prefers another node after 1.5 s in which its node owes it a batch or a search result. That timeout doubles
until the reader reaches the tail, so that a read that is slow everywhere ends.

**Test.** `ReaderSessionTest.LeavesOnlyANodeThatWithholdsItsNextCommit`.

**Cost.** Readers of an overloaded spare can move to a member.
