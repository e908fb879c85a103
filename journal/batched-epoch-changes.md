# Batched epoch changes

## Problem

Each replica of 0.4 had four threads for etcd, and sent it one request per second. An epoch change made three requests, one after another.
A node of the platform is a member of about 170 logs. 640 swaps in sequence took 2.5 s, and the whole failover may take 250 ms.

## Design

`MetadataBatcher` is part of the pure `Node`, so the simulator runs it. `MetadataService` gives it three *lanes*, each a thread with its own connections.

| Part | Choice | Reason |
|---|---|---|
| Epoch changes | Two lanes, with up to 127 operations in each request | A log that becomes ready during a request need not wait for it. |
| Order | Swaps before reads, then by bytes per second | It matters only beyond 127 operations. |
| Transaction | One flat transaction. If a comparison fails, the swaps that it has prevented follow as nested transactions. | The normal case returns no records. The fallback cannot fail as a whole, so it ends after one more request. |
| Reservation | Against the record of the last background check | Two requests instead of three. |
| Checks | One poll per second for the node | An idle replica has no timer. |

The poll reads one record, as a write probe every 3 s. Only if etcd's revision has changed does it list the keys with a later `mod_revision`.
A deletion leaves no key to list, so the poll also compares the number of keys with the number that it expects. After a deletion, a lower revision or an error, every replica
reads its record again.

## Wrong guesses

| Guess | What is true | Change |
|---|---|---|
| A stale revision always fails the swap. | A new or restored etcd assigns the same revisions again, and a small one does so within seconds. A node that was paused meanwhile would overwrite another log's record, with its supersession. | A reservation from the cache compares the value, which has a random `write_id`. `CachedRecordDoesNotMatchAnotherValueWithItsRevision`. |
| The fallback fits in the `failure` branch of the flat transaction. | It would, but every request would then carry each record twice. | The branch only reads. |
| The JSON of the records needs a faster codec. | Encoding takes 37 µs with 2 epoch boundaries and 147 µs with 32, and decoding 11 and 42 µs. That is 1-3 ms for the 21 logs of a survivor. | None. The transport no longer parses each response twice for its header, and a successful swap returns no record. |

## The member list

A member that is started with `--force-new-cluster` keeps its `cluster_id`, and only its member list shows that it is alone. 0.4 accepted an endpoint whose list gave an HTTP error.
etcd 3.5.28 and 3.6.9 deny the list to users without the `root` role, so two primaries confirmed lsn 1. Now such an endpoint fails, and the error names the remedy.

A proof without the list is possible: write a nonce through one endpoint, and read it through another. It needs two more requests after each new connection, and a write that grows etcd's history.
etcd 3.5.29 permits the list again ([etcd issue 21663](https://github.com/etcd-io/etcd/issues/21663)), so the refusal was chosen. It was tested with a proxy and a fake member, and not with those releases.

Of the other guards that ignored an error, one had the same fault: a node without a record skipped the search for its `log_id` under another name if the records could not be listed.
It now refuses to start. `rwal etcd rebuild` still proceeds while the archive is unreachable, because otherwise two outages would leave no way to a failover.
