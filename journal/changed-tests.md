# Independent check of changed tests

A model developer who wrote none of these changes compared each with its predecessor.

| Commit | Test | Result |
|---|---|---|
| 2ec3afd | Both verifiers and a gap | As strict. The assertions are unchanged, and still require the gap. |
| 69de626 | Control reserve | Stricter. Without the fix of space-1, 3,800 bytes fail and 3,900 pass. The test now runs both sizes. |
| f66f0a9 | Incomplete copy | Stricter. It requires the commit, and still the error for a copy without data. |
| 3ae1a73 | Rate of consumer lists | Weaker: it no longer covered clients of 0.3. A new test bounds the rate of changes for them. Their probes have no bound, which is the recorded cost of disk-2. |
| d37125d | Damaged identity | As strict. The old damage must now be repaired, and the remedy is tested with greater damage. |
| 27b84b1 | Deny list | As strict. The same syntax is tested with long serial numbers, and short ones must be refused. |
| 32364b2 | Restore to a time | As strict. The assertions are unchanged, and the old setup must now be refused. |
| 7c56797 | History checker, client faults | The checker is stricter. The longer waits equal the documented 10 s. |
| 7c56797 | `mark_archive` | It now requires that the node starts and reports the mark. It also restarts a node that stops, which the manual allows. Only the trial's timeout limits those restarts, so it is weaker in that respect. |

## The wallet's regression tests

Each of 38 parts of the wallet's fixes since release 0.3 was disabled by itself. Six went unnoticed, and five got a test: the header
check after an overwrite, the separate rows of distant ids, the lock on the path, the window of a running instance, and the reserve
of descriptors. The limit on unfinished handshakes still has no test that fails without it alone, because the handshake's timeout
has the same effect 10 s later.
