# failover-5: `rwal append` ignores SIGTERM while its output is blocked

A model tester of the fixes of failover and the clients found it. It was a regression of the fix of [other-4](other-4.md), and was
never released.

**Cause.** The command waits until it has printed all outcomes, and no SIGTERM ended that wait.

**Fix.** A SIGTERM that follows the first signal by over 1 s ends the process. An earlier one does not, because `timeout` sends
two at once.

**Test.** `test_repeated_sigterm_ends_an_append_whose_output_is_blocked`.

**Cost.** None.
