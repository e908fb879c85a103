# known-31: the log waits for an operator after several failures

Recorded in the manual and the model, and listed by a model tester (records). It has two cases.

**One member is lost, and the other restarts before it is replaced.** This is no bug. The restarted node cannot distinguish its own disk from an older
copy of it, and the spare may lag. To continue by itself could drop confirmed commits silently and reuse their lsns under the same `log_id`.
The guarantees state the condition for progress. The log continues when the member returns, or after `rwal recover`, which prints what may be lost.

**A rebuild during an unfinished epoch change can stop a node.** This is no bug either. Once etcd's record is lost, no node shows whether the
last epoch that it has started was activated. The rebuild must assume that it was, because an earlier epoch could lack confirmed commits
(`keeps_active_epoch`). If the next selected log then lacks that epoch's start, the case looks the same as the loss of confirmed commits, and the node
stops and keeps its data. The model checks `keeps_confirmed` and `reads_confirmed` in these states too.

**Not run.** Both decisions come from reading the code and the model. The second case was not reproduced with real processes.
