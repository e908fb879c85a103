# A restore, or one open at a primary of 0.3, clears the owner of a writer name

**Found by.** A model tester of engines, writer names and the wallet.

- Promise: guarantees.md:76 and security.md: only the owner, an admin or a permitted certificate opens a writer name and advances its consumers. archive.md says only that a restored log "starts with no writers".
- Effect after `rwal restore`: `consumer list` still shows the owner, but another `write` certificate opens the name first, advances the consumer, and the real owner gets `permission_denied`.
- Effect with `--previous-primary`: the owner opens its name once at a primary of 0.3. After that node's upgrade, other certificates can open the name. security.md exempts only names that 0.3 has *created*.
- Cause: recovery/archived_state.cpp:93 drops `writers.names` but keeps `consumer_owners` (forced_recovery.cpp:32 does the same; not run). writer_table.cpp:75 replaces the holder with its owner, and writer_ownership.cpp:21 then treats the name as one of 0.3.
- Script: owner-restore-clears-writer-owners. Control: 0. Suggested rank 3.
- Related, without a script: after a current `LeasedWriter` has held a name, `force_takeover` of a `LeasedWriter` of 0.3 with another certificate got `permission_denied` in 3 of 15 tries (the race of the comment at writer_ownership.cpp:75). Rank 4.
- Repeated in every run (at least 2).

**Fix of owner-8.** A restore and a forced recovery keep each name that has an owner, without a holder. The restore now replays the opens of names.
A takeover at a primary of 0.3 keeps the owner. Its holder is then unknown, so a certificate that may take the name may also reopen it.
A forced takeover of a client of 0.3 on a leased name gets `unavailable`, which that client repeats until its lease request has arrived.

**Elsewhere.** In format 2 the open also has the engine's prefix, so a restore lost the periods after its last snapshot. The replay fixes that too.

**Test.** `KeepsOwnersOfWriterNamesWithoutTheirHolders` (restore and recovery), `KeepsPrefixPeriodOfFormat2`, `TakeoverAtPreviousPrimaryKeepsOwner`,
`PermittedCertificateKeepsNameThatItTookAtPreviousPrimary` and `PreviousClientLibraryRetriesTakeoverThatPrecedesItsLeaseRequest`. All failed before.

**Limit.** A node of 0.3 omits owners from its own snapshots, which no later release can change. Such a name counts as one of 0.3.

**Cost.** With TLS, `rwal writer list` shows those names after a restore. A plain `open_writer` of 0.3 on a leased name of another certificate fails
only at its timeout. A holder has one more field in the snapshot, which 0.3 skips.
