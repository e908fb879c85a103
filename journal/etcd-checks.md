# Checking etcd, and rebuilding its record

## Problem

A working pair of 0.1 never read etcd. A stopped, full, restored or authenticating etcd showed only at the next failover, and a stale
record stopped whichever member read it first.

## The write probe

| Option | Why not, or why |
|---|---|
| A read | Succeeds over the quota, and with a read-only role. |
| A put to a probe key | Grows the history, which etcd never compacts by default. |
| The alarm list | Says nothing about permissions. |
| **The real swap, against a revision that no key has** | On etcd 3.4.23 it gets status 429 over the quota and 403 without write permission, and the revision stays. |

Reads every 0.5 s with a probe every 2 s used 5.1% of a core in etcd for four logs, its own idle work included. The intervals are
now 1 s and 3 s, which still meet the 2 s for a superseded pair. The checks have their own thread and connections, so a hung one delays no failover.

## Authentication

The gateway cannot authenticate by certificate, and rejects a client certificate with a common name once authentication is on.
One password check took about 100 ms, so it is not hedged at 50 ms, a rejected password is retried every 3 s, and the background check
shares its token with the epoch change, which would otherwise find its own expired.

## The rebuild

The model (`spec/check 0 2 0 1 1 1`: 973,443 states; `0 3 0 0 0 1`: 11,279,978 states) rejects three simpler rules, as seeded bugs 15 to 17:

| Rule | Why it is unsafe |
|---|---|
| Ask one node | It may have missed the last epoch. |
| Use the last epoch that a node knows to be committed | An activation can land without any node learning of it. |
| Ask all nodes but one, restarted or not | One member is silent, and the other has lost its disk. |

The record therefore names the last epoch whose start is on any disk. If no running node knows its incarnations, they are zero,
and the next epoch change needs both members. A reservation can be unknown to every node while its stream is in transit, so
`reserved_epoch` skips 1,000; the model assumes that this suffices.

A backup from between a reservation and its activation has the right `reserved_epoch`, and 0.1 accepted it. The active epoch is now compared too.

## Simulator

Seven trials run after convergence, in about 18% of seeds. With seven rules disabled in one build, the trials failed for the copied member,
the full etcd, the replaced tail, the stopped pair and both supersession marks, and one seed crashed the simulator.

## Tokens after a restore or a restart

etcd's simple token contains a Raft index, and a member waits until it has applied that index. A restore restarts the index, so requests
with the old token timed out instead of being denied, and 0.2 never authenticated again. The request after a timeout now has no token. etcd
denies it at once, which starts the usual authentication.

A restarted member loses the tokens from before its last snapshot. Nodes used one member, and noticed the loss only when that one failed. Each node now
sends one serializable read per second to the members in turn. A denial renews the token, which all running members then know. These
connections last 30 s, and their handshakes supply the members' certificates. Renewing the token on a timer was rejected: each password
check costs etcd about 100 ms of CPU. The first version of the test passed on 0.2, because a member without a snapshot replays its authentications.

In one run of `benchmarks/run etcd-restore etcd-restarts`, a failover completed 3.25 s after the restored etcd started. After the restarts, the gap was
281 ms with authentication and 280 ms without.
