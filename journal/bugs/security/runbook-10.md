# runbook-10: a client ignored a misspelled deny_list_file

**Found by.** A model tester of the manual's procedures, as a lead.

**How it showed.** A client's own `cluster.toml` with `deny_list = "denied.txt"` loaded without an error, and gave the client no deny list.

**Cause.** Clients ignore unknown keys, so that a file of a later release works.

**Fix.** If the file lacks `deny_list_file`, a client rejects any key whose letters contain `deny`, `denied` or `listfile`.

**Test.** `ConfigLimitsTest.ClientRejectsMisspelledDenyListKey`.

**Cost.** A later release can use such a key only together with `deny_list_file`. A key that resembles none of the three is still ignored.
