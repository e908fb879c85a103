# connector-3: An engine never starts on a slow link

Found by a model tester (clients and connectors).

**Symptom.** A commit of 1 MB at 1.5 Mbit/s failed each start and audit.

**Cause.** The cursor's timeout ignored a transfer in progress.

**Fix.** A start, a replay and a takeover wait while the reader receives.

**Test.** `test_starts_although_one_commit_takes_longer_than_timeout`.

**Cost.** None.
