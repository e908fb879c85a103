# space-6: two nodes confirm nothing if a replaced disk is smaller than the untrimmed log

A model tester noted it in passing.

**Run.** A log of two nodes had 80 MB, all released by a checkpoint but not trimmed. The standby restarted with an empty file system of 70 MiB. No commit was confirmed in 20 s, and status
said that there is no standby and that the file system is full. After the file system was enlarged, commits resumed without a restart.

**Decision.** It is a limit, and is not changed. The disk is below the documented size. A trim would make the log fit, but a trim must be committed, which needs the standby. Discarding
batches on the primary's word alone would change the commit rule. The procedure to replace a disk now names the size.
