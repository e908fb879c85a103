# A checkpoint names its log

With 1,000 logs, a script will sooner or later pass one log's lsn to another. A checkpoint then releases commits that its consumer has not processed.
The note on known-12 shows that a node cannot detect this from a bare lsn, and that requiring a `log_id` everywhere breaks the programs of earlier releases.
A log from `rwal log create` has no such programs, so it requires one.

- **The primary enforces it**, so the rule covers every language and release of the client. Lsn 0 is the same position in every log, and needs none.
- **A client supplies the `log_id` of what it has read or committed**, as after a fork. It skipped that bookkeeping on an unforked log, and the topology now turns it on.
  Reporting such a log as forked would do the same, but would add a round trip to each `open_reader` with a bare lsn.
- **The engine host would have defeated the check.** It verifies a stored position, and then uses the current `log_id` for its consumer. A bare lsn passed that verification, so
  `check_position` now has the rule of a checkpoint.
- **Reads still accept a bare lsn.** They release nothing, and `rwal read --from` is the common way to look at a log.
- **The error does not print the log's own `log_id`.** A user would paste it, which labels any lsn as that log's.
- **`--show-log-id` is an option**, because scripts compare the lines of `read` and `append` exactly.

The cost is one uncontended mutex for each confirmed run and each read, and at most 4,096 ranges of 16 bytes for a log whose writers interleave with other processes. It was not measured.

`tests/cluster/test_checkpoint_log_id.py` and `EngineHostOnCreatedLogTest` cover it.
