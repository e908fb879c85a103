# stress-10: connections take the descriptors of segments

A model tester of limits and stress opened 400 connections to nodes with RLIMIT_NOFILE=420. All exited at their next prewrite.

**Cause.** The reserve counted neither the segments nor the connections that are accepted beyond `max_connections`, and EMFILE
was fatal.

**Fix.** The reserve counts both, with the segment size of the existing directory. A node refuses a limit that is too low. EMFILE
and ENFILE are retried like ENOSPC.

**Test.** `test_connections_leave_a_node_the_descriptors_for_its_files`.

**Cost.** RLIMIT_NOFILE=1024 allows about 330 connections instead of 512, and fewer with a large `log_budget`.
