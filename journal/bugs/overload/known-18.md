# known-18: at a thread limit, one reader aborts all nodes

A model tester of limits and stress lowered RLIMIT_NPROC (stress-7). A read from disk, or a flush of 4 MiB, aborted the node.

**Cause.** `WorkerPool` and `std::async` throw if no thread can start.

**Fix.** A pool continues with the threads that it has, and the node's pools start one with the node. A pool without a thread
runs the task on the caller. The second part of a large flush is deferred. The exit of the logger and the deleter of a client had
the same mistake.

**Test.** `test_node_flushes_large_commit_and_reads_its_disk_at_the_thread_limit`.

**Cost.** A few more idle threads. At the limit, a client that is destroyed in its own callback leaks.
