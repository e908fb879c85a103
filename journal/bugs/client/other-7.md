# other-7: a failed write misplaces outcomes, or hides an applied change

A model tester of the clients found it. A second one reproduced it: on a non-blocking pipe, `rwal append` dropped outcomes in the
middle of its output, and `rwal checkpoint >/dev/full` reported only `io_error`.

**Cause.** EAGAIN counted as an error, and the printer continued after a failed write.

**Fix.** The standard streams wait for a non-blocking descriptor. After a failed write `append` prints nothing more, and says how
many commits may be in the log. Any command whose final output fails says that its change was applied.

**Test.** `test_append_waits_for_nonblocking_pipes` and `test_failed_output_reports_what_was_applied`.

**Cost.** One `poll` for each 64 KiB of input.
