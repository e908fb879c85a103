# The independent promise check

The recorder, checker and fault driver in `tests/promises` were written from the design, the docs and the public headers, by a
model that had written none of the system and did not read the other checkers. `docs/guarantees.md` has the passing runs.

## Design

| Choice | Reason |
|---|---|
| 48-byte events, and a checker of four linear passes | lsns give the order, so no search is needed. 37 million submissions take 25 s. |
| One reader records each commit; the others record a digest for each range | Five readers cost little more than one. |
| One array holds the first time that each lsn was observed | Real-time order, `get_commit_lsn`, writer opens, disk scans and outages all become one comparison with it. |
| A network namespace for each process, and `ip rule ... blackhole` on the router | Partitions are silent and one-way, and no port is used. The kernel had no `netem`, so packet loss is a `tbf` queue that overflows. |
| Disk scans take the members from etcd after the power loss | "On any two disks" would let the spare hide a standby that had not flushed. |

## Violations

**1. Recovery discarded confirmed commits (P1).** Found within the first 60 faults, as a node that could not start. A flush above
256 KiB has several frames, and the segment index can point at any of them. Recovery began at the snapshot's last index entry,
but accepted only the first frame of a flush, so it took the intact log for damaged and cut it there. After one power loss, the standby
and the spare both ended at lsn 1,321,383, and only the primary had the log through 1,338,645; the checker reported `missing_copy`.
On separate machines the next write was unaligned, `O_DIRECT` rejected it, and two nodes failed at every start.
The simulator's segments are smaller than one frame. Index entries now record whether they start a flush. The storage tests cover
snapshots and truncations inside large flushes. That run logged 15 damaged tails, most of which peers repaired without any effect on the client, so the driver
now fails on any report of damage that it did not inject.

**2. An archive outage ended readers for good.** A missing mount is `log_mismatch` on the node, and the client takes that code as final.
The header promises `unavailable`. A node now reports every archive error except `trimmed` as `unavailable`. Reading that code
showed a second case of the kind: if the mount returned between an empty listing and the marker check, the reader got `trimmed`.
An absent object is now looked up twice. Each case has a test.

**3. Outcomes came up to 586 ms after their timeout (P4).** One client thread delivered nothing for 650 ms while it resent a backlog, and
the process's other clients continued. The event loop delivered events after 64 operations, each of which could encrypt and write 1 MiB. A group now also
ends after 1 ms, with a unit test. The worst overrun in the next 2,007 faults was 58 ms, but that is not a controlled comparison: the failing run
shared its machine (load average 11), and the later ones did not. An ASan run before the fix, at a load average of up to 41, was 364 ms late.

## Other findings

- ThreadSanitizer reported a race inside OpenSSL between a node's first two handshakes, on a 20-byte key identifier. This matches OpenSSL's lazy
  extension cache, whose atomic flag is invisible in an uninstrumented library. The cache is now filled when the authority is loaded, so no suppression is needed.
- The operations guide said that a replacement machine needs nothing more. Its etcd member exits with "has already been bootstrapped". The guide now has the steps.
- One TSan run ended because `rwal status` could not finish in 300 ms at a load average of 41, while the nodes kept changing epochs. That timeout is now an option.

## Not explained

- The gap of 2.3 s. etcd's split vote accounts for about the first second. The primary reserved its epoch after 1.7 s, and needed another 0.6 s to activate it.
- The log that could not fail over 100 s after the spare's restart, at 31 MB/s. It could once the load had stopped. The first guess, disk reads, did not hold:
  on other machines of that kind direct reads ran at 0.8-1.3 GB/s, while `ss` showed connections delivering 30-50 MB/s with 2 MB unsent in the socket.
  The network is the likely limit, but it was not measured on that link.
- Under TSan, on an otherwise idle machine and after the third fix, 1,474 outcomes were 250-449 ms late. The instrumented build was overloaded (39% refused),
  which is the likely cause. The tolerance was not raised. An earlier TSan run was ended after its 200 faults, before its history was checked.
