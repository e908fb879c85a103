# Design review

A model that had written none of the system followed one commit from the client through `net`, `replication` and `storage`
to both disks and back. It found no path that loses, duplicates or misreports a commit. It did not read the failover policy,
the archive, segment repair or the bindings.

## Fixed

| Finding | Evidence |
|---|---|
| Destroying a transport during a handshake freed the `io_context` before the connection's timer. | AddressSanitizer, in a new test |
| Sockets left epoll only by being closed. After a `fork`, the child's copy would keep them ready, and the thread would spin. | Reading only |
| `rwal append` read 16 MiB ahead, which expired in the client's buffer on a slow disk. | Below |
| `rwal read` without `--to` failed without a standby. | Cluster test |
| `log_full` named the last full node, even a spare. | Reading only |
| The metrics listed two refusal reasons that a node never counts, and lacked `generation_closed`. | Reading only |

`append` now has a window that grows with each confirmation within a quarter of the timeout, and shrinks with each later one.
A window alone would make an outage cost one timeout for each 64 KiB, so it is suspended after half a timeout without a
confirmation. With 750-byte commits and a 3 s timeout, on a busy machine:

| Case | Before | After |
|---|---|---|
| 8,000 lines, all disks at 1 MB/s, one run | 2,606 confirmed, in 3.1 s | All confirmed, in 10.9 s |
| 8,000 lines, two nodes down, one run | All refused, in 3.1 s | All refused, in 4.6 s |
| 25,000 lines, no cap, three runs | 0.22-0.26 s | 0.22-0.26 s |

Behind another writer's backlog of several seconds, the window was suspended and only 427 of 8,000 lines were confirmed.

## Structure

The three programs now share one CMake function. A clone detector found no identical run of six lines. Directories and headers
have no dependency cycle. Implementation files call each other within `net` (connection, table, thread), `client` (core, session,
watcher), `archive`, `config` and `format`; these were left.

## Open risks, from reading

- An accepted peer connection shares its thread with clients. Thousands of TLS handshakes can delay its heartbeats beyond
  `failure_timeout`.
- A store read is not cancelled when its reader disconnects. The read queue has no bound under reader churn, and catch-up waits
  in the same queue.

## History of the fault tests

No change to `tests/fault`, `tests/simulation` or `tests/promises` was found to hide a violation. These reduced a check:

| Commit | Change | Assessment |
|---|---|---|
| `e78276f` | Dropped `ReadsSegmentThatEndsAtTheSnapshot` while moving its file | Restored; it passes |
| `df26c33` | Replaced an equality with `EXPECT_NO_THROW` in a test of the checker | The accessor did not exist. The test of a lost committed batch covers that state |
| `8388b80` | Ends the committed-log checks in one new trial, and injects no fault after healing | That trial rolls back both members on purpose. The seeds doubled |
| `054909d` | A disk counts as damaged until its deleted file is replaced | Matches the assumption of one damaged disk at a time |
| `eea71b9` | Raised CI's timeout for admin commands from 300 ms to 2 s | It drives faults; no history rule uses it |
