# operator-22: an interrupted `rwal recover` could not be repeated

Found by a model tester of the operator's tools.

- **Symptom.** Without a record, the repetition was refused by its own archive mark. After two interruptions it discarded a
  confirmed commit.
- **Cause.** Each attempt gave the directory a new `log_id`, and only etcd's latest mark related that to the old log.
- **Fix.** Until the command has finished, the identity names the source log, and a repetition plans from that log's record and
  archive. An archive mark whose successor has this `log_name` and was never completed does not block it.
- **Elsewhere.** `--assume-stopped` is now checked against the nodes of all logs that end, not against each one.
- **Test.** `tests/cluster/test_repeated_commands.py`.
- **Cost.** An identity field that earlier releases skip.
