# access-5: the deny list missed a name that is a BMPString

**Found by.** A model tester of certificates and access.

**How it showed.** A certificate with such a CN kept committing after `name=` revoked it.

**Cause.** Nodes and the wallet compared the raw bytes of the subject's fields.

**Fix.** Both convert the fields to UTF-8.

**Elsewhere.** A consumer's owner that an earlier release recorded as raw bytes still matches its certificate.

**Test.** `test_deny_list_revokes_a_name_that_is_a_bmp_string` in `cluster/test_access_limits.py`.

**Cost.** None.
