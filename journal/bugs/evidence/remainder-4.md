# remainder-4: a wrong time that has passed delays an expiry

Found by a model tester (part: remainder). It is open, because no safe fix was found. Nothing is lost or answered wrongly.

A commit has time T + 20 s, a reset follows, and the next commit has time T. At T + 21 s, an expiry with the cutoff T + 1 s keeps both.
Two histories give the same log and the same clocks at that moment:

| History | True times of the commits | The expiry must |
|---|---|---|
| The clocks were ahead for the first commit | Both before the cutoff | delete them |
| The clocks were behind for the reset and the second commit, and were then corrected | Both after the cutoff | keep them |

A deletion is final, so the expiry keeps them; `check_archive_retention` has a test for the second history. Only a time that is still in the
future is known to be wrong. The delay ends when the cutoff passes the recorded time, as for any commit with that time.
