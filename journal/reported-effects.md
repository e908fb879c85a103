# Commands that did not do what they reported

| Kind | Case | Finding |
|---|---|---|
| Environment | `rwal-wallet audit`, `rwal-rocksdb load` and `list` | CLI11 applies `envname` to unselected subcommands, which shared one target. Fixed. |
| Environment | `rwal`; `RWAL_LOG_ID` against `--log-id`; S3 endpoint, region and `credentials_file` | The option already won. |
| Environment | `RWAL_LOG_ID` against `--digest`; `AWS_ACCESS_KEY_ID` against `profile` | The variable won in 0.2. |
| Environment | `node add --servers` while `RWAL_CONFIG` names another log | It changed that log's etcd record. It now compares the `log_id`. |
| Exit status | `node add` of a removed node without a primary | Fixed, see below. |
| Exit status | `consumer remove`, `writer remove`, `node purge`, `switchover`, `upgrade`, `archive override`, `time reset`, `inject`, `resolve` | Read; no fault found. |
| Deny list | Lists, wildcards, typographic quotes, an entry appended to an entry or to a comment | Now errors that name the line. |
| Deny list | Carriage returns as line ends; a byte order mark after `cat` | Now accepted. |
| Other files | `cluster.toml`, `credentials_file`, `etcd.password_file` | Read; a wrong key or value fails explicitly. |
| Advice | `archive override` for a half-full log | Now only if archiving is stalled. |
| Advice | "turn it off with `rwal archive`" | Now names the whole command. |

`node add` could have failed for every node that is not a member when no primary answers, but the documented move of a stopped cluster runs it for the
spare too. It therefore asks the nodes that answer, and etcd, where `node remove` now records its node. That write precedes the request, because a later one
would fail the compare-and-swap of the epoch change. One case remains: no node answers, and the removal was made by 0.2 or without access to etcd.
The command then exits with 0, and reports only that etcd has the address.
