# known-42: connections outlive their certificate or its authority (no bug)

**Found by.** A model tester of the recorded bugs, by reading the manual.

**How it showed.** A writer keeps committing on its open connection after its authority is removed from `ca_file`.

**Decision.** The manual promises that open connections continue through a renewal and a replacement of the authority, and names revocation as
the way to end them. A new connection with that certificate is rejected, and a revocation ends the open one. Closing a connection at its
certificate's expiry would turn a missed renewal, of which status warns for 30 days, into an immediate outage. No promise covers encryption at
rest, or an OpenSSL policy file that OpenSSL cannot find; the manual states both limits.

**Test.** `test_authority_is_replaced_by_an_intermediate_under_load` and `test_deny_list_ends_the_connections_of_one_certificate`.
