# A checkpoint request without a consumer, and the guide's certificate

**"checkpoint requested".** A log without a consumer releases nothing by checkpoint, so it counts as lagging once it is half full, and with an archive that is its normal state.
Status, its JSON and the metric now report the request only if a consumer lags. Clients still get it: a program that checkpoints only on request creates its consumer that way, and
its log would otherwise fill. `rwal dev` used the flag to recognize a full log, and now uses the problem `log_full`. The test is `test_status_requests_a_checkpoint_only_from_a_consumer`.

**The guide's node files** had a `cluster.toml` that named the `admin` certificate, without that certificate. Copying the `admin` key to each node would give it to more machines than need it,
and a different `cluster.toml` for the nodes would be lost at the next edit. The nodes instead get a `read` certificate under the same file name.
`test_node_files_have_a_read_certificate_for_commands` runs the guide's commands.
