# upgrade-2: a cold cancellation of release 0.3 blocked every start

Found by a model tester (part: upgrade).

- **Symptom.** Release 0.3 had undone a restore, and its mark was in cold storage. After a restart of both members, no node started.
- **Cause.** Only the key `.cancelled` identified a cold cancellation, and release 0.3 did not write it.
- **Fix.** The size in the listing also does, because every supersession is longer. That needs no write, and also works if the mark was cold before the upgrade.
- **Test.** `SupersessionMarkTest.RecognizesAColdCancellationOfAnEarlierReleaseByItsSize`. The scripts' S3 server now lists sizes, as S3 does.
- **Cost.** One more listing for each read of a cold mark.
