# known-12: an lsn of a drill or a replaced log is accepted (open)

**Found by.** A model tester of the recorded bugs.

**How it showed.** A read and a checkpoint at another history's lsn, without a `log_id`, succeed.

**Cause.** The log does not know that the other history exists.

**Fixed part.** `rwal init` now finds the log that it replaces in etcd's history: see [position-1](position-1.md). It already refused an archive
with that log's commits. What remains is a drill, and a replaced log that has left no trace in etcd or in the archive.

## Why the rest has no fix

Compare two runs. In the first, a program reads lsn 5 of log P, stores the number, and later runs `rwal checkpoint --lsn 5` on P. That call must
succeed: it is the documented use of a log without a fork. In the second, the program gets the number from another history D. That call must fail.
A node can tell the runs apart only by the request, or by state that it can reach.

| Source of a difference | Why it has none |
|---|---|
| The request | It holds the number 5 in both runs. |
| P's nodes, etcd and archive, for a drill | `rwal restore --source` promises to change nothing in its source. It can run with read-only credentials, or on a copy of the archive. |
| The same, for a replaced log | They are those of a first installation. |
| The client's machine | The number can arrive in a database file, or on a command line, from a machine that rwal never sees. |
| The number | D would need lsns that P never uses. A drill continues its source without a gap, and each new log starts at lsn 1. Programs rely on both. |

So any rule gives both runs the same answer. Refusing both, by requiring a `log_id` on every log, ends `rwal read --from` and
`rwal checkpoint --lsn` as documented, and every program of 0.1 to 0.3 that stores only an lsn. Such a program would not be safer once it set
`RWAL_LOG_ID`, because that variable labels the drill's lsn as P's too. Only a `log_id` that is stored with the lsn helps, and that is checked.

**Test.** `known-bare-lsn-of-drill` and `known-bare-lsn-of-replaced-log --compacted` in `tests/reproductions` still show it.

**Logs from `rwal log create`** have no earlier programs, so they [refuse that checkpoint](../../checkpoint-log-id.md). The scripts use the log of `rwal init`, and still show it.
