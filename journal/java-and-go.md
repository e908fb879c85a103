# Clients for Java and Go

## Problem

The C API kept the last error for each thread. A goroutine can move between two cgo calls, and got another call's message in 69 of 100,000 calls.
The API also had neither clusters nor the engine host, so a wallet in another language would have had to write takeover itself.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Errors | New functions return an owned `rwal_error*`; older ones get an `_r` form | C wrappers in each binding that copy the message: no help for a caller without a C compiler |
| Options | Names and text values, parsed in C++ | A struct for each: its layout would be frozen, and each binding would validate again |
| Outcomes | One completion queue for the process | A callback for each commit: it enters the managed runtime on a network thread, where a collection would stop all logs |
| Full buffer | `try_submit` without blocking, repeated each millisecond | Blocking in C: one thread for each waiting goroutine |
| Engine callbacks | Direct calls, with up to 64 commits each | Through the queue: the host needs the result before its next step |
| Java's native interface | JNI, with the header that `javac` generates | The foreign function API needs Java 22 |
| Go's library | pkg-config | A module cannot hold files outside its directory, so it would need a binary in git |

The alternatives in this table were not built or measured.

A binding sometimes refuses a commit itself, after a cancellation or an interrupt at a full buffer. It then submits an empty commit, whose refusal makes
a named writer refuse the successors. Otherwise a later commit could enter the log without its predecessor.

A cancelled Go request keeps running in C until its deadline. An abandoned `OpenWriter` could then fence its own retry, so calls that change one writer
name or consumer exclude each other, as in Python.

Pipelined engines stay in C++. `discard_unconfirmed` requires that no callback is pending, and a completion that waits in the queue would violate that.

## A library without dependencies

Debian has no static fmt, toml++ or ISA-L. `RWAL_SELF_CONTAINED` uses the first two as headers, and links libstdc++ statically. On x86-64 it computes
CRC-32C with the processor's instruction; other architectures still need ISA-L. The jar of the normal build links the shared libraries, so that
`scripts/test` compiles the client again only in the installation tests.

## Java's garbage

The first version packed each commit into a new array. 1,250,000 commits of 750 bytes then filled 1.5 GB of the young generation, with three collections.
With one reused array for each thread there are two, and no third after the young generation has grown. These runs were on a busy machine, so their
latencies mean nothing.

## Kills

`pytest -m extended tests/bindings/test_ledgers.py` kills 25 instances and 25 nodes under load for each of the Go, Java and Python ledgers. All three kept
every balance, over 11,551 to 16,648 accepted transfers each. The default run has 6 kills.

A wrong guess: a test called `FollowLog` on a new log with a lease of 60 s and expected an immediate takeover. The call returned after the whole lease timeout.

## Speed

[The earlier figures](measurements-0.4.md#java-go-and-python) have the series of `8cbfc8f`. On one log, the medians of the p99 are 0.15 ms (Java) and 0.42 ms (Go)
above those of C++. One of Go's three pairs differs by 0.59 ms.

On 100 logs the targets are not shown. The p99 of the C++ generator itself was 1.4-3.7 s in all six runs, so no comparison at 0.5 ms is possible. The cause is
not known. One run on a busy machine, without the disk model and with a `log_budget` of 256 MiB, had a p99 of 4.3 ms.

Go had a p50 of 66-80 ms and 240,000-249,000 commits/s in that series. Its generator queued at most one second of commits for each log, so one stalled log
stopped the submissions to all. The queue now holds the whole run. The series was not repeated on the idle machine. Beside the C++ run with 4.3 ms, Go kept
250,000/s in two runs, with a p50 of 2.9-4.0 ms and a p99 of 13-15 ms, so a gap to C++ probably remains.

### With faster nodes

One run of 5 s for each row, on an otherwise idle 32-core machine. The rows for one log were the first runs on that machine, whose memory was untouched.

| Logs | Client | Commits/s | p50, ms | p99, ms | Commits read/s |
|---|---|---|---|---|---|
| 1 | C++ | 250,000 | 1.88 | 4.27 | 994,000 |
| 1 | Java | 250,000 | 1.99 | 5.03 | 942,000 |
| 1 | Go | 250,000 | 2.02 | 5.17 | 926,000 |
| 100 | C++ | 250,000 | 5.82 | 10.78 | 572,000 |
| 100 | Java | 250,000 | 5.45 | 10.95 | 525,000 |
| 100 | Go | 250,000 | 5.94 | 10.20 | 518,000 |

The seconds on 100 logs are gone, after changes to the volume and the handler. The client's part of the remaining latency is 0.4 ms to the socket.
The disks have the rest: every batch is small and so is written twice, and a flush takes up to 2 ms at the median.

A later series at `e6b96bb5` had the same form. **On one log, Go misses the 0.5 ms by far, and Java in one of two runs.** The cause was not traced.

| Logs | p99 of C++, ms | Java | Go | Read/s in Java | In Go |
|---|---|---|---|---|---|
| 1 | 3.65 | 5.61 | 7.16 | 941,000 | 897,000 |
| 1 | 4.24 | 4.24 | 7.05 | 915,000 | 917,000 |
| 100 | 11.53 | 11.24 | 11.83 | 508,000 | 505,000 |

The medians are within 0.25 ms, so the suspects are the collectors. Go allocates a channel and a `PendingCommit` for each commit. Python committed 190,000/s and read 196,000/s.

### The gap on one log

**Go.** `GODEBUG=gctrace=1` showed a collection every 0.33 s, with 5-13 ms of CPU time for marking. Most of that was the generator's own queue, a channel with room for the whole run.
A commit now gets its channel only when a caller waits, and receivers are in a table instead of maps. That alone halved the number of collections. The generator's queue now holds at most 65,536 commits.

**Java.** The suspicion was wrong: `-Xlog:gc` showed one pause of 4 ms in the measured 6 s. Nothing was changed.

**The cluster varied more than the clients.** Each run had a new cluster, whose volumes grew during it. In runs of 4 s on the idle 32-core machine, p99 was 5.55 and 5.42 ms for C++, and 6.14 and 4.38 for Java.
Go had 5.93 before the changes, 6.20 with the first, and 6.58 and 6.24 with both, so that series shows no gain from them. A series now uses one cluster, after a first run that grows the volumes.

Each cell has the runs of one series, in which the languages alternate. *8 cores* are reserved Zen 5 cores of a shared machine, for the nodes and the client together. All runs committed 250,000/s.

| Machine | Logs | Load | Steal, s | p99 of C++, ms | Go | Java | Thousands read/s, Go | Java |
|---|---|---|---|---|---|---|---|---|
| 8 cores | 1 | 4 s | 2.9 | 2.46, 2.23 | 2.53, 3.49 | 2.24, 3.89 | 941, 890 | 879, 841 |
| 32 cores | 1 | 5 s | 96 | 2.74, 30.5, 19.1 | 3.24, 35.6, 34.5 | 2.52, 29.7, 31.1 | 851, 636, 588 | 255, 649, 679 |
| 8 cores | 1 | 3 s | 0.1 | 2.33, 1.83, 1.83 | 2.13, 1.91, 1.90 | 2.31, 2.12, 2.23 | 1,036, 1,039, 1,029 | 1,037, 1,062, 1,045 |
| 8 cores | 100 | 8 s | 0.2 | 9.68 | 8.62 | 5.13 | 647 | 669 |
| 8 cores | 100 | 3 s | 0.1 | 7.55, 5.34 | 4.82, 4.87 | 4.84, 7.65 | 542, 545 | 531, 514 |
| 32 cores | 1 | 4 s | 0.2 | 2.82, 2.45, 2.42 | 2.71, 2.83, 2.65 | 3.98, 2.88, 3.05 | 807, 847, 909 | 327, 761, 836 |
| 32 cores | 100 | 4 s | 0.4 | 6.21, 4.81 | 5.70, 5.22 | 10.44, 4.51 | 435, 419 | 254, 405 |

The last two rows are at `08064de0`. Python committed 211,000/s there, and read 230,000/s.

- **Go is within 0.5 ms in each of those pairs. Java misses it in two of three on one log, and one of two on 100.** Its first run of a series was the slowest, and read at a third to two thirds of the later rate.
  The guess is the first use of its young generation, over 1 GB, on a fresh virtual machine. Loads of 4 s also put its first collections into the measured part. The case has 8 s.
- **Reading 100 logs misses 500,000/s after loads of 4 s**, in one run also in C++ (519,000 and 493,000). The generators read one log after the other, and a log seems to cost about 9 ms beside its bytes.
- On 100 logs, the p99 of C++ alone varies by more than the bound.
