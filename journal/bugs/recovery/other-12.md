# other-12: `rwal inspect` printed format 2 for a log in format 3

Seen in passing by model testers (parts: client, operator).

- **Cause.** Its `format_version` is that of the directory's files, whereas `rwal status` prints that of the log.
- **Fix.** It also prints `log_format`. `docs/clients.md` has the refusal `generation_closed`, which the same report missed.
- **Test.** `test_inspect_prints_the_format_of_the_log`.
- **Cost.** None.
