# load-1: short-lived writers starve a steady client

A model tester of overload ran six processes that opened a writer for each commit of 1 MB. A client at half of its share had 15%
to 78% of its commits refused.

**Cause.** A new flow started at the virtual time, and serving it did not advance that time. A flow that had been served waited
as long as any new one did.

**Fix.** New flows have a start tag of their own, which advances with the bytes that they are served, divided by their number.
The same schedule orders the writers of one process.

**Test.** `IntakeQueueTest.GivesShortLivedClientsNoMoreThanTheirShare`.

**Cost.** Under overload, a new writer's first commit can wait for one round of the others.
