# backup-4: the wallet ignored an appended deny_list_file

**Found by.** A model tester of backup and restore.

**How it showed.** TOML put the appended key into the last table. The wallet started without a deny list, and served a revoked certificate.

**Cause.** Clients skip the tables of nodes without reading them.

**Fix.** A client rejects `deny_list_file` and `log_name` inside any table. Other unknown keys stay ignored, for the files of later
releases.

**Test.** `test_client_rejects_a_top_level_key_inside_a_table` in `cluster/test_access_limits.py`.

**Cost.** None.
