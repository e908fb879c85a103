# Recovering one log among many

## Problem

`rwal recover` and `rwal restore` needed stopped processes and an offline directory. A created log shares both with hundreds of others.
The two commands also each had their own copy of the same transaction across etcd, the archive and the directory.

## Where the stop is recorded

| Option | Why not, or why |
|---|---|
| A property in each node's volume | A node that is down misses it, and the controller would keep moving the log. |
| **The log's catalog entry** | One write. A node answers "stopped" only once its own copy of the catalog is durable, so a restart without etcd changes nothing. |

The stop is not what makes a recovery safe. That remains the mark in the old record, which is written by compare-and-swap, followed by a second probe.

## How the new store is made

| Option | Why not, or why |
|---|---|
| Rename and truncate the old store in place | Changes the only copy before the commit point. That is why the initial log needs `source_log_id` and its attempt files. |
| Commit an intent, and let the node convert its store | The node would need the plan, the archive's proofs and the operator's choices. |
| Export to a temporary directory, run the old code, import | Needs local space for the log, cannot represent damage, and takes 1,000 directories for a cluster. |
| **The command reads the stopped store over the network, and writes a *draft* under the new `log_id`** | The old store is never written. The draft takes the path of a follower's reseed, so the volume has no new operation. |

The copy needs space for the log twice on one node. In return the old replicas stay until `rwal log delete` names them, as the moved directories of the
initial log do, and `rwal reinstate` only has to switch the entry back. A draft that no replica has opened holds only copies, so a node deletes it
when the next attempt starts or another log of that name runs. No attempt has to be registered.

The commit point is one etcd transaction: the entry, the new record, and a copy of the old record. It also starts the log. Leaving the log stopped
would add a state, committed but never run, in which a repeated command would have to continue from the new store.

`create_branch` is the one transaction for both commands and both kinds of log, and `LogHost` has what differs. We expected to delete the withdrawal of an overtaken
attempt's marks. It stays, because etcd and the archive cannot commit together: the loser's mark would keep the winner from starting.

## A whole cluster

Each restore listed and read all markers about ten times, which is ten million reads for 1,000 logs. `ArchiveIndex` reads each marker once and gives
each log a view without the others. A snapshot of the listing would miss a concurrent restore at another site, so the listings stay live, and concurrent
callers share them. Probes are shared in the same way. The settings object has the log's name, so a lost marker blocks only its own log.

With one etcd transaction for each log, 1,000 logs on 12 nodes took 100 s on a busy machine, because every node reads and stores the catalog after each change.
The 32 concurrent restores now share their transactions, which took 26 s (`benchmarks/run platform-restore`, one run each).

Settings are written after the change of the catalog, by the nodes with a replica. Writing them before it, as markers are, would refuse a higher budget
during an outage of the archive, when it is most needed.

## Guards that ignored an error

| Guard | Before | Now |
|---|---|---|
| `rwal etcd rebuild`, with an unreadable mark or an empty mount point | Wrote the record | Fails, unless `allow_start_without_archive` is set |
| The same for created logs | Never read the mark | Likewise |
| The same, with unreadable related branches | A warning | Fails |
| The old log's own record is undecodable | It got no mark, and its members were not probed | Fails |

The other ignored errors in `src/recovery`, `src/archive` and `src/metadata` select the cautious answer, such as a lower shared lsn, or only add text to an error.
