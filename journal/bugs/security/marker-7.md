# marker-7: a writer name that resembled `deny_list_file` stopped every client

**Found by.** A model tester of archives and restores (marker).

**How it showed.** With `writer_certificates.denied-bets = ["ledger-a"]` and no `deny_list_file`, nodes ran, but each client rejected `cluster.toml`. So it did for a writer
named `log_name`. Script: `marker-writer-name-stops-every-client`.

**Cause.** The client's checks for a misspelled or misplaced key covered every table, also the one whose keys the user chooses.

**Fix.** They skip `writer_certificates`, except for `log_name` or `deny_list_file` with a single value. Nodes now reject those too: they took a `deny_list_file` that
was appended after `[writer_certificates]` for a writer name, and ran without a deny list.

**Test.** `WriterNameMayResembleTopLevelKey`, which failed without the fix.

**Cost.** A writer with one of these two names needs a list, also for one certificate.
