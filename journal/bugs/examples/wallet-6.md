# wallet-6: a file got the descriptor of a closed standard stream

Found by a model developer, while checking wallet-5.

**Symptom.** `rwal-wallet bench 2>&-` wrote its diagnostics into the acknowledgment file. A node without its three streams had an
eventfd as its standard error.

**Cause.** The kernel assigns the lowest free descriptor.

**Fix.** `rwal` and `rwal-wallet` first open `/dev/null` for each closed stream, read-only for the outputs. So a command that
cannot print its result still fails.

**Test.** `test_closed_standard_streams_do_not_write_into_acknowledgments` and
`test_node_does_not_reuse_descriptors_of_closed_standard_streams`. Both failed without the fix.

**Cost.** None.
