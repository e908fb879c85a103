# access-6: the wallet executed transactions for a removed node's key

**Found by.** A model tester of certificates and access.

**How it showed.** The log refused the key, and the wallet credited a deposit for it.

**Cause.** The wallet admitted the role `node`, but only the log knows which nodes are removed.

**Fix.** The wallet admits a `node` certificate only if `--allow-client` names it.

**Test.** `test_tls_admits_only_writers_and_allowed_names` in `cluster/test_wallet_server.py`.

**Cost.** A wallet process that used a node's certificate needs its own.
