# other-4: an interrupted `rwal append` omits outcomes

A model tester of the clients found it. A second one reproduced it: an import that resumed after the last printed outcome
committed about 2,500 lines twice.

**Cause.** SIGINT, SIGTERM and SIGPIPE ended the process with up to 16,384 lines in flight.

**Fix.** After SIGINT or SIGTERM the command reads no further line, prints the outcomes of the submitted ones, and names the first
line that it did not submit. A closed pipe is an ordinary write error.

**Test.** `test_interrupted_append_prints_each_submitted_outcome` and `test_interrupted_append_drops_an_incomplete_line`.

**Cost.** The exit waits for those outcomes. A second SIGINT ends the process at once.
