# access-10: the wallet ignored new TLS files with the same modification time

**Found by.** A model tester of certificates and access.

**How it showed.** The wallet kept trusting a removed authority.

**Cause.** It compared modification times.

**Fix.** It compares the contents.

**Test.** `test_wallet_loads_new_files_with_the_same_modification_time` in `cluster/test_access_limits.py`.

**Cost.** None.
