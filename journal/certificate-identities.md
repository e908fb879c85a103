# Certificate files, and the role `consume`

## `rwal certs issue` replaced the key of another identity

The files are named after `--name` alone. Issuing `engine` for a second log overwrote the only copy of the first log's key.

| Option | Result |
|---|---|
| Put the log in the file name | Breaks every `cluster.toml` and script of earlier releases. |
| Refuse any existing file without `--force` | Breaks the documented renewal, and a renewal script with `--force` has the same bug. |
| **Replace only a certificate with the same subject** | Chosen. A renewal needs no option, and no option replaces another identity. |

The subjects are compared as text, because `X509_NAME_cmp` ignores letter case, and `Wallet` and `wallet` are two logs. A key without a readable
certificate has an unknown identity, and is kept. A key that does not match its certificate is replaced: an interrupted renewal leaves that state.
`issue_certificate` and `create_authority` are the only functions that write keys, and both check and write under a lock of the directory.

`test_certs_issue_replaces_only_the_files_of_the_same_identity` fails on release 0.4.

## A reader needed the right to commit

Saving a position needed `write`. The new role lies between `read` and `write`.

- **Order.** Permissions are compared with `>=`, so a value appended after `node` would grant everything wherever one comparison was overlooked. The value is inserted
  in order instead. The number was on the wire only in the answer to `ListClients`, where no release reads it, so it is no longer sent.
- **Release 0.4** rejects the unknown `OU` in the handshake, and so grants nothing.
- **Requiring only the role for `AdvanceCheckpoint` was not enough.** A `writer_id` is public, and passes as the holder of a name without an owner.
  The request can also adopt a consumer for an engine. Those forms still need `write`.
- **A consumer without an owner** goes to the first `write` certificate that advances it. An engine with an `admin` certificate has such a consumer, and advancing it
  releases commits that the engine needs. `consume` therefore gets only the consumers that it creates, or that an `admin` assigns.

`test_consume_role_advances_only_its_own_consumers_and_cannot_commit` and `AuthorizationTest.EachMessageNeedsItsRole` cover these.

## Any `write` certificate could join an engine

Release 0.4 marked a name as shared among instances at its first leased open, so that instances could have one certificate each. A second application with a
copy of the configuration then followed the engine, and took over at the next lease end.

A new name now keeps its owner. Names that are already marked stay shared, because their instances may have different certificates and the log does not list them.
No stored field changed, so a primary of 0.4 enforces the same owner, but marks the name as shared when the owner's instance opens it there.

- **Checking only the takeover was not enough.** A follower also requests the lease, where it can delay the takeover of a less current instance, and registers a consumer, which
  holds the log. `authorize_instance` now guards both.
- **An engine with an `admin` certificate had no owner**, so the first `write` certificate would have taken it. An `admin` now owns an engine that it runs first.
- **The grant is `writer_certificates`.** A command that stores grants would avoid restarting the nodes, but needs a new record and format. The list is by engine name and applies
  to every log, so one entry covers all shards.

Before the first takeover the engine has no owner. The first instance to take over becomes it, and other certificates are refused from their next lease request.

`test_instance_with_another_certificate_name_cannot_join_an_engine` fails on release 0.4.
