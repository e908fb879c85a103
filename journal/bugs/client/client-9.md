# client-9: the buffer refused commits below its limit

**Found by.** A model tester of the clients.

**Symptom.** Callbacks that submitted the next commit got `overloaded` at 65% of the limit.

**Cause.** The space of confirmed commits was released after their callbacks.

**Fix.** It is released before them.

**Test.** `ClientTest.CallbackCanUseTheBufferSpaceOfItsCommit`.

**Cost.** One more pass over each confirmed run.
