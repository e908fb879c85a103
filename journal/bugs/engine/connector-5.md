# connector-5: An engine downloads its own commits again

Found by a model tester (clients and connectors).

**Symptom.** One commit of another writer failed a confirmed payout.

**Cause.** The cursor skipped up to 1,024 commits of any size.

**Fix.** It opens a new reader once it has skipped 1 MiB.

**Test.** `test_does_not_download_own_commits_to_reach_one_of_another_writer`.

**Cost.** None.
