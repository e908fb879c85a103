# upgrade-5: after one checkpoint of 0.3, an upgraded wallet refused all current ids

Found by a model tester (upgrades).

**Symptom.** The wallet had paid one distant id. A follower ran release 0.3 for one checkpoint and was upgraded again. After its
takeover, each current id got `expired`.

**Cause.** The upgrade derived the window from the highest id in the file, although 0.3 had deleted no receipt.

**Fix.** A checkpoint of 0.3 deletes only receipts far below its own highest id, and its row has no fingerprints. The upgrade
derives the window from those rows only.

**Limit.** If 0.3 itself stores the distant id, it deletes the lower receipts, so their ids must stay expired (wallet-7).

**Test.** `DatabaseTest.RollbackMovesWindowOnlyPastReceiptsThatPreviousReleaseMayHaveDeleted`, which failed without the fix.

**Cost.** None.
