# core-11: an I/O error in a directory listing aborts the node

A model tester of the core injected EIO into the second `getdents64` of the scrub.

**Cause.** A range-based loop increments a `directory_iterator` with the throwing operator.

**Fix.** `increment(error)`. The only other iterator, in the file store of the archive, is inside a handler.

**Test.** `test_node_survives_an_error_in_the_middle_of_a_directory_listing`.

**Cost.** None.
