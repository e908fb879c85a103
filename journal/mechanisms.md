# Mechanisms in detail

The manual states rules and procedures. These descriptions of the mechanisms behind them were moved out of it when it was rewritten for release 0.5.
They describe commit `edbf3af2`, and are not kept current. The code has the present values.

The manual had 57,000 words. Its pages now start with a task and its commands. A case that the program's own message explains has at most one line, and tuning constants that no user can change are here.

## Architecture: the node

`Node` owns the replicas. The server and the simulator deliver its events in *rounds*. A round visits only the replicas that have an event or a due timer.

| Class | Job |
|---|---|
| `ReplicaTable` | Holds the replicas, the list of those with an event, and one timer for each |
| `HelloRouter` | Selects the replica or the service for a connection by its first message |
| `ReplicaLauncher` | Creates the replicas that the catalog places on the node, each with its own incarnation |
| `MemoryBudget` | Shares the limits on caches, waiting commits and uncommitted batches |
| `MessageInbox` | Collects a few messages of the commit path, and has their replicas preloaded together |

With many logs, a replica's state leaves the CPU cache between its events. `Preloader` therefore reads what the next eight events need, so that their
cache misses overlap. A member that each batch uses belongs in the `preload_` method of its class. A flush or an acknowledgment that makes no commit possible
ends its visit at once.

A node that starts, reconnects or shuts down does so for a few replicas at a time, within about a second.
Nodes learn of a new log at different times. A connection for a replica that has not started therefore waits for up to 250 ms before it is rejected.
`StoppedStoreService` lets `rwal recover` and `rwal restore` read a stopped replica and write a new one.
If a replica's store cannot be opened, only that replica is missing. The node reports `replica_not_open`, and retries every 5 s.

## Architecture: feeding a spare

The standby's `Relay` forwards committed batches to the spares, so each member sends the log once. It keeps feeding a spare that has lost only the primary. A spare always follows the primary too.
That stream matches its log, reseeds it and reports its space, and the spare accepts a relay only while it has that stream in the same epoch.
Both streams carry the same batches, and the spare skips duplicates, so a change of the sender needs no handshake.

The primary's `FeedPolicy` selects the sender, and its heartbeat lists the relayed spares.

| Condition | Sender |
|---|---|
| Normally, also during a catch-up | The standby |
| The standby is missing or stalled, so commits wait for the spare | The primary |
| The spare needs a reseed | The primary |
| The standby and the spare are disconnected | The primary |
| The relay has stalled for `failure_timeout`, or is slow | The primary, temporarily |
| The primary feeds the spare, and its link is full | The standby if it can, and otherwise temporarily no node |

The last two cases have an exponential backoff.

## Architecture: epoch change

Failover, standby replacement, switchover and restart are one procedure, `EpochChange`. etcd stores
`{log_id, reserved_epoch, active: {epoch, start_batch_index, primary, standbys}}`, and names each member with the
random *incarnation* of its process. A member is *continuous* while that process runs. A restarted node cannot know
whether its disk is current, so it is not continuous.

| Step | The candidate |
|---|---|
| 1. Reserve | Increments `reserved_epoch` by compare-and-swap |
| 2. Fence | Fences itself and the members. It needs a reply from one continuous member, or from both members |
| 3. Select | Continues only if its `(epoch, batch_index)` is at least that of each reply that it needs |
| 4. Synchronize | Appends an epoch start. A standby in another rack truncates to the common prefix and copies the rest. Both flush |
| 5. Activate | Stores `active` by compare-and-swap against the revision of step 1. Only then does it confirm |

A node fences itself at `reserved_epoch` when it starts, which makes the fence outlast a lost disk. Safety depends
on no clock. `spec/` has the model.

A node stops, keeps its data and reports the cause if the selected log lacks the active epoch's start or a batch
that some node knows to be committed, if synchronizing would truncate a committed batch, or if etcd marks its
log as superseded. `rwal recover` continues from there. While etcd has another `log_id` or a lower epoch than the node has seen, no
epoch change starts, and a starting node waits for `rwal etcd rebuild`.

`FailoverPolicy` decides only when a change starts, from the nodes' heartbeats. `Diagnosis` lists the *symptoms* below, and `select_pair`
finds the best pair without each. The most severe symptom that has such a pair, and has lasted for its delay, starts the change. That delay grows while changes
only move the symptom to another member. The reference lists its thresholds.

| Cause | Delay | Replacement must be |
|---|---|---|
| A member closes its connection, restarts, shuts down or is removed | none | running; not stalled, if the pair still works |
| A member is silent in either direction | the suspicion timeout | running |
| A member's flush is pending | the same, for its disk | healthy |
| A member's file system is full, or it used up its reserve while it caught up | none | healthy |
| A member's flushes are much slower than the spare's, or stall repeatedly | grace period | healthy, in a pair that is twice as fast |
| The standby's process pauses repeatedly | a longer grace period | healthy |
| A member's flush is pending, and the other nodes are slow, behind or without space | `failure_timeout` and a grace period | not stalled |
| The primary's flush is pending or its file system is full, and it reaches no spare of the standby. The standby decides. | a longer grace period | not stalled; responsive for a lack of space |
| A member's link is slow | grace period | responsive |

*Responsive* means with space and a recent flush; idle nodes flush a probe. *Healthy* means synchronized as well. If all disks are slow, nothing changes.
`select_pair` prefers a pair that needs no catch-up, then one whose estimated commit latency is not much above the best, and then the order of the log's placement.
A candidate abandons a standby that is catching up once another node lacks much less.
A stall is worse than a lack of space, and that is worse than a slow disk; a lesser fault never blocks the replacement of a worse one.
After two attempts whose synchronization timed out, the other member goes first, and a candidate tries another standby.
A primary that has lost its standby first lets a spare nearly catch up. While commits wait for a
catch-up, the sender keeps several reads in flight.
If the members lose only each other, the standby waits while the spare still reaches the primary, and the primary
replaces it.

A follower acknowledges each flush, and each probe while heartbeats are periodic. If its disk is not stalled, but its stream makes no progress,
the primary reconnects the stream. The timeout for that grows with each stream that delivered nothing.

A node that has lost a peer periodically replaces its connections to it, unless their TLS handshakes are pending or the peer's
host still acknowledges the heartbeats. A paused or busy peer therefore costs few handshakes. Refused connections are retried with backoff.

## Architecture: health and idle replicas

`HealthMonitor` exchanges one `NodeHeartbeat` with each other node, and `FailureDetector` derives the timeouts. Their results are in `NodeHealth`, with the
node's one `DiskMonitor`. A *session* lasts while heartbeats arrive in both directions. A replica connects to a peer only within a session, and closes those connections at its end.

A replica sends its `Heartbeat` as a *report*, when a field changes, and its log positions as `LogProgress`. A report stays valid for as long as its session.
`PeerTable` combines it with the node's heartbeat into the `NodeView` that the policy reads. The initial log sends periodic heartbeats instead until the cluster has
a catalog, because release 0.4 needs them.

`TickSchedule` decides when a replica runs its *control path*, which is everything but the path of a commit.

| State of the replica | Control path |
|---|---|
| Roles, connections or streams are changing, or commits wait | Every 50 ms |
| Only commits and background work proceed | Every 500 ms, and sooner after 1 MiB |
| Every replica has the same log, and no work is pending | Never |

On a node with 512 or more replicas, a follower of a log without an archive replaces most of those runs with a *progress tick*, which renews its synchronization and reports its positions.

An idle replica gets a tick before the event that wakes it, so no component mistakes the idle time for a lack of progress. A new timeout in a component must
keep the replica awake in `evaluate_activity`. The simulator requires that an extra tick of an idle replica has no output.

On an idle log, a `LeaseRequest` *stands*: one `RenewLeases` for all logs of a client and a node repeats it. `LeaseLinks` has the node's timer for those messages, and
`StandingLeases` returns to periodic requests when they stop or the log changes.

## Architecture: writers

A generation belongs to one connection, and each `(generation, sequence)` is sent once. After a disconnect or a
refusal the client opens a new generation. That committed record closes the old one, whose last sequence then says
exactly which commits exist; the client resends the rest. Opening a name closes all generations of its previous holder.

The log forgets a generation when its writer knows all outcomes, or never learned of it. The others remain until the table needs
their entries. The primary then expires the one that has been unused for longest, either among those of disconnected writers or among
those that only `resolve_commit` needs, whichever are more. It never expires one whose outcomes a connected writer awaits.
A client also keeps the final state of its own generations that had an unknown outcome, and decides from that if the log has forgotten one.

The primary decides against its *tail state*, which includes uncommitted entries, and defers each answer until those
entries are committed and the standby has echoed a later barrier. A stale primary therefore gives no answer.

## Architecture: overload

| Queue | Bound | When it is reached |
|---|---|---|
| Client buffer | `max_buffered_bytes` | The caller blocks, or the commit is refused |
| Sent and unanswered, per writer | A send credit that follows the admission window, and what is answered well within the timeout | Commits wait in the client, and are refused when the rest of their timeout is too short |
| Intake | A fixed size, drained by fair queueing among client processes, then among the writers of each | The largest writers of the largest client are refused and retry |
| Sequenced and uncommitted | The admission window: a short drain time at the measured rate | Commits wait in the intake. Writers below their share may exceed the window by a bounded amount |
| Unflushed, per follower | A fixed size | The follower falls behind and is served from disk |

The window of a created log also covers 60 ms of its recent rate, because other logs cause most of its delay. For one second after an epoch change, the intake serves the oldest commits first.

## Architecture: background I/O

`StorageScheduler` shares a node's disk between flushes, reads, prewriting and scrubbing. A flush starts at once, but the
device may first finish one I/O of each other thread. The scheduler therefore limits the number and the size of those I/Os.

| Read | Concurrency | The size of each I/O is limited by |
|---|---|---|
| For a spare, beside commits | Serial | Its effect on the commit latency |
| For a reader, beside commits | Serial, in turns with the spare | A stricter bound on that effect |
| On a spare, or on an idle member | Parallel | A fraction of `failure_timeout` |
| For a catch-up that commits wait for | Parallel | A fraction of `failure_timeout` |

The sizes follow from measured latencies. Readers prefer the spare, whose flushes no commit waits for.

`ReaderService` sends one message to each ready reader in turn. Each round of the node's loop has a work budget, so readers
cannot delay a heartbeat or a confirmation. Reads and messages shrink as the number of readers grows. A reader whose
connection is full is suspended. Client processes take turns in reading the store and the archive.

The volume has its own threads: one for flushes, one that grows and scrubs it, two for background reads, and four for replays and
the reads that commits wait for. A flush is bounded to about three times the disk's flush latency. It takes the small logs first,
then the large ones in turns, which get at least half of it, and then write-backs.

The archive's threads have the policy `SCHED_BATCH`. They hash, compress and copy in short steps, and call `sched_yield` between
steps, so a thread of the commit path that is queued on the same core does not wait for a whole time slice. `YieldBudget` limits the yields'
share of a thread's time. `UploadPacer` delays the objects of a catch-up in proportion to their measured wait for a core.

## Architecture: channels

A node with 250 replicas cannot afford a socket, a system call and a wake-up for each of them. A created log therefore uses *channels*. A channel behaves as a
connection, but all channels to one address with one purpose share a *main socket*, and one write in each round carries the frames of all of them.
The wire format has the frames. `ChannelMultiplexer` has the logic, and the simulator runs it too.

Heartbeats, commits, replication and catch-up have different purposes, so none of them waits in another's socket. Within a purpose:

- While the socket is full, each channel has its own queue. The queues send equal numbers of bytes, and a channel without a backlog goes first.
- A heavy channel moves to further *bulk sockets*. It then fills no kernel buffer in front of a light one, and several threads can encrypt it.
  The receiver restores the order. A busy connection of the initial log gets bulk sockets in the same way. A path with a long round trip gets four.
- No commit waits for a spare or a reader, so their small messages leave together every 5 ms, or up to 15 ms with many active logs. So does a commit index that no batch has carried.
  A spare's acknowledgments of a few batches wait longer, and each replaces the previous one.

A state machine closes a channel when it times out. If the socket is silent too, the multiplexer probes it, and opens new channels on a new socket until the
probe returns. A socket closes with its last channel.

## Architecture: network threads

Each network thread, `rwal-loop-N`, runs one `EventLoop` on epoll. In each *round* it runs the tasks that other threads have posted,
reads a bounded number of ready sockets, and writes: first to nodes, then to clients, and background output last.

The first loop, the *handler*, also runs the node, which therefore needs no locks. The other loops decrypt, decode and verify
their frames, forward them to the handler, and encrypt and write its output. A loop stops reading while the handler is behind.

A hand-off between threads costs up to 100 µs, so the handler serves the commit path itself for as long as it can. The first message of a socket states its
purpose, and `LoopSelector` gives it a *home* loop:

| Purpose | Home |
|---|---|
| Heartbeats, fences and requests | The handler |
| The stream between the members | The handler |
| Writers | The handler for the first 64 sockets, then the *socket loop* with the fewest |
| Readers, and streams to a spare | A *background loop*. The initial log's spare receives on its handler. |

`LoopBalancer` measures each socket every 4 ms. When the handler spends half its time in rounds of over 250 µs, or its input backlog persists, its heavy sockets move to
socket loops, each of which gets about 350 MB/s. Light shared sockets and acknowledgments stay. The sockets return when the handler's own work plus
their bytes would fit into 90% of a core. Heavy sockets spread over the background loops in the same way. A client's network thread follows the same rules.

Socket loops start on demand. With an explicit `network_threads`, they start at once and serve all writers. A background loop also accepts
connections. Their TLS handshakes, name resolution, flushes, disk reads, etcd and the archive have their own threads.

With 16 or more active logs, the handler's rounds are *paced*:

- Acknowledgments, batches, commits and the events of background loops take turns, each in a round of its own. The end of a flush goes first.
- After such a cycle the handler pauses, until twice the cycle's work has passed since its start, but at most 2 µs for each active log and 350 µs. Each system call then carries more logs.
- From 32 active logs on, a background loop pauses between rounds, for 30 µs for each active log and at most 3 ms. It does not pause with a backlog, or while it sends for the initial log.
- Only the sockets of a hot log move to socket loops, and they stay there while it is hot.

libssl runs the TLS 1.3 handshake and the records. `TlsSession` connects it to buffers in memory instead of a socket, so one system
call carries several records.

Each network thread of a client is a handler that runs the client's state machines. While it is idle, a submission
wakes it at once. While it is busy, its `Coalescer` collects submissions at intervals, so one frame carries many commits and no
caller has to wake it. The interval is at least `coalescing_interval`. It grows with the measured commit latency, and with the
number of active connections for each of the primary's threads, which the confirmations report.
A `ClientLoop` runs the tasks of all logs, and a `ClientCore` holds what the sessions of one log share. `Client::connect` is a cluster with one log.
Sessions of a catalog log use channels. One `NodeLink` for each shared socket keeps it open and probes the node, so an idle session has no timer.
When a node does not have a log, or the log has had no primary for 500 ms, the `LogLocator` asks any node for the replicas of all such logs in one request.
After `Client::send_commits`, the caller's thread takes the place of the blocked loop for one send, and `OutcomeDispatcher` holds any
callback for the loop's next round.

Without pacing, a round that has the end of a flush or an acknowledgment leaves commits and batches for the next round, so that a confirmation waits
behind little payload. Background loops, and the handler of a spare, have the policy `SCHED_BATCH`: they keep their share of the CPU, but
preempt no other thread.

## Architecture: polling

Waking a blocked thread adds latency, and polling uses a core. By default a thread blocks, unless it has spare cores and one heavy log.

With a `poll_duration` above zero, a loop polls for that long before it blocks, provided that work has been arriving at shorter
intervals. Background loops never poll. A flush that starts within `poll_duration` after the previous one goes through io_uring, and
`rwal-flush` polls for its completion. That needs `O_DIRECT` and a kernel that permits io_uring; otherwise the flush blocks in `pwritev2`.

A standby on a fast disk saves wake-ups even without `poll_duration`. A batch that arrives during a flush cannot be written before
that flush ends. `FlushPredictor` estimates the end from recent flushes and passes it to the handler as a `DueEvent`. The handler
ignores its sockets until shortly before that time, reads the accumulated batches, and polls briefly for the completion, so
the acknowledgment waits for no wake-up.

Every thread stops polling while other threads need its core.

## Architecture: retention

A node that runs low on space asks for a trim. If the consumers or the archive have released that range, the primary
appends a trim record; each node then saves a snapshot and recycles its segments through it. `first_lsn` is thus the
same on every node. A follower behind the trim position is reseeded from the snapshot. With an archive, each node also asks for a
trim of what precedes the newest half of its capacity, and each trim waits for a check of its objects.

The end of the budget is reserved in equal units, one for each class of control record. From last to first they are
usable only by epoch starts, records that release a segment, named writers that open, other checkpoints, and records
that resolve unknown commits. No class can drain the space of a more important one.
Epoch changes can use up any fixed reserve, and a lowered budget has none. The store therefore adds segments beyond
the budget when a control record or a follower's next batch would not fit, and removes them when they are recycled. They never take the
directory beyond `log_budget` plus 5% plus 40 MiB, and the last 13 MiB of that are for the first two classes. After the budget was
lowered, the same number of segments can follow the existing commits. Commits are never admitted on account of this space.

Each flush is padded to 4 KiB, so nodes need different space for the same log. Checkpoints are requested when a consumer holds half
of the fullest node's space. A node whose budget is used up compacts its segments, so it can hold every
log that another node has admitted with the same budget. After a change of the budget, a follower grows beyond it until it holds
the existing log, unless the sender has a higher budget.

Batches are admitted and shipped only into prewritten segments, so the reserve exists even on a full file system.
While a member appends commits, it prewrites only a bounded distance ahead of the log.
A node that is far behind only allocates the segments that its catch-up fills. Any other node prewrites its whole budget. A member that prewrites more slowly than the log grows asks for a trim too.

## Health: failure detection

Each node sends one heartbeat for all its logs to each other node: every 10 ms while it stores over 20 batches of commits per second, and every 50 ms otherwise.
A member is replaced after at most `failure_timeout` without a heartbeat or with a pending flush. A node
acts sooner, after a *suspicion timeout* that it derives from its measurements. No setting is needed.

The suspicion timeout is three times the longest recent delay of a heartbeat or of the node's own timers. It is at least a seventh of
`failure_timeout`, which is 36 ms by default. A delay counts half as much after 2 s. A node starts at `failure_timeout`, and reaches the
minimum after 6 s on quiet machines. While it stores no commits, it waits for at least 72% of `failure_timeout`.

A frozen node delays commits by about that timeout, 10 ms and one epoch change. Status shows `fast_failover` while most nodes have a timeout of at most 90 ms, which keeps
that delay below 250 ms. If it stays false, the machines or the network pause too long. Look for a lack of CPU, swapping and packet loss. The metric is `rwal_suspicion_timeout_seconds`.

| Observation | Response |
|---|---|
| A node closes its connections | It is replaced at once. |
| Nothing arrives from a node, and a second node reports the same | It is replaced after the suspicion timeout. |
| Nothing arrives from a node that the others still reach | The two are separated after 1.5 times that timeout. |
| Nothing arrives from a node that half of the others suspect | It is replaced after the minimum timeout, also by a node that has just started. |
| A node reports that it receives nothing | It counts as silent. |
| A flush is late, while at least half of the other disks complete theirs | The node reports a stalled disk after a timeout of the same kind, of 21 ms or more, plus 4 ms for each MB. |
| Most nodes are silent, or most disks are late | Nothing changes before `failure_timeout`. |
| One of two nodes is overloaded, and their socket works | The timeouts of their streams and epoch changes are 16 times as long. |
| The node itself was paused | Its timeouts start again. |
| A suspected node or disk recovers within `failure_timeout` | Delays are remembered for twice as long, up to 256 s. Each 5 minutes without such a false alarm halve that. |

## Health: slow links

Every commit waits for the link between the members. The primary measures the *delay* of each of its links over the last 1.5 s:
the round trip of heartbeats and batches, with queueing but without flushes. A lasting packet loss of 1% or more counts as 200 ms,
which is TCP's retransmission timeout. Queueing does not count for 3 s after a network thread of either node was over two thirds busy,
because an overloaded node delays batches on any link.

A link is slow if its delay exceeds both 5 ms and the sum of two flushes and four times the delay of the alternative link.
It is slow too if its minimum round trip exceeds that of the alternative by 5 ms, and doubles a commit's latency.

| Case | Response |
|---|---|
| The link between the members is slow, and that from the standby to the spare is not. | The standby becomes the primary, with the spare as its standby. |
| Both of those are slow, and the link from the primary to the spare is not. | The spare becomes the standby. |
| Both links of the primary are slow, and it feeds the spare. | The primary stops feeding it, and measures again after 3 s. |
| The link from the standby to the spare is slow, and those of the primary have no queue. | The primary feeds the spare. |
| All links have the same long round trip. | Nothing changes. |

After a slow or stalled relay, the primary feeds the spare for 6 s. With a full link, it stops feeding the spare for 6 s. Each repetition doubles
these periods, up to 48 s.

If both remaining links look fast, the one that carries batches is preferred, because an idle link may lack bandwidth.
A replacement takes 1-1.5 s, and `rwal history` gives its cause as `has a slow link`. The logs of `rwal log create` that share a link leave it over 3 s.
Congestion of the whole network looks the same, so a replacement has helped only if the replaced node's link alone stays slow. Otherwise the link must be slow
for 5 s before the next replacement, then for 100 s, and then for 500 s. Ten minutes without a slow link end these delays.

A link that the log itself fills, and that still carries two thirds of its recent rate, is *saturated*. It must stay slow for another 30 s before a replacement.
So must a link that queues for less than 30 ms. Queueing, loss and a slow disk do not count in the first 10 s after a restart.
If the log grows over a fifth more slowly after a replacement for a slow link or disk, the previous pair returns.

## Archive: uploads

1. The primary selects one node as the *uploader*, a spare if there is one, and another as the *verifier*.
2. The uploader stores each 16 MiB of log as one object, and a partial object after 5 s. It reads from memory unless it is behind.
   It compresses a chunk with zstd if a sample of it shrinks by a tenth.
3. The verifier downloads the object and verifies every byte.
4. The primary records the new `archived_lsn` in the log, with a SHA-256 *digest* of the whole history through it.

These steps overlap for many objects. A step that fails is repeated for its object alone, after a random delay that doubles up to
eight times `failure_timeout`.

| Limit | Format 3 | Format 2 |
|---|---|---|
| Concurrent uploads, which together are at most a quarter of `log_budget` | 12 | 12 |
| Concurrent index writes | 64 | 1 |
| Concurrent verifications | 24 | 16 |
| Objects that the log has not recorded | 64 | 16 |

A log has format 2 until `rwal upgrade`. It then archives at most one object for each round trip to the store.

The primary replaces the uploader or the verifier when the archive has waited for it for 15 s in which it transferred no new byte.
If that does not help, the time doubles, up to 60 s. It also tries another node when more than an eighth of `log_budget` waits for one
and has not shrunk for 5 s, so one slow link to the store stops nothing. Each further trial takes twice as long, so the archive catches up
after an outage whenever the store can take and return the log faster than it is written.

While the uploader's cores are contended, it slows a catch-up in favor of commits, but not below 4/3 of the log's rate.
It catches up at full speed while unarchived history occupies more than a third of `log_budget`.

Nodes serve only objects that lead to this digest. At least two nodes need `archive_url`. A node without it answers a read of
archived commits with `unavailable`, and the reader moves to another node.
A node downloads one object ahead for up to four sequential readers, and client processes take turns in reading the archive.

## Archive: check before recycling

The live log keeps the newest half of `log_budget`. When archived commits are older than that, or a node needs their space earlier,
the primary asks one node, the *checker*, to download their objects again and to verify every byte. It recycles those commits as
soon as the checker reports them intact. A failed or overdue check releases nothing.

| Subject | Rule |
|---|---|
| Checker | Normally the uploader. It is replaced after about 5 s without a downloaded byte; that time doubles up to 80 s. |
| Concurrent downloads | 32, or 128 if the objects are smaller than 512 KiB |
| Traffic | Each object is uploaded once and downloaded twice. |
| Cold storage | An object in cold storage cannot be read, so only its existence is checked. |
| Rolling upgrade | A primary of an earlier release does not wait for this check. Nor does any primary while only nodes of such a release can use the store. |

## Archive: missing objects and a new store

Each node also checks the ends of the history in its store, at its start and periodically. It takes its logs from `rwal log create`
in turn, at most one every 5 s, so a loss is also found for an idle one. No archived commit is recycled unless
most of the nodes that reach the store find them.

| The store lacks, or has damaged | Result |
|---|---|
| Commits that are still in the live log | `archived_lsn` moves back, and they are uploaded again before they are recycled. |
| Commits that are recycled | Reading them fails with `unavailable`, and `rwal verify` reports a loss. Status lists the missing ranges, and the commits around them stay readable. |
| All links to an intact object, and the start of its epoch | It counts as lost unless its branch can be identified. Commands without a cluster compare it with the last snapshot. |
| A last object, or one of the last objects without index keys | Commands without a cluster fail, and `rwal restore` names the `--to-lsn` before it. If the log had not recorded it, the history ends there, and a restore prints the later objects that it omits. |
| The marker of a log | That log is unreadable until you put the marker back. Commands select no other log without `--log-id`, and `rwal init` refuses the store. |

A live object also counts as damaged if its download fails with status 500 or `EIO` while other data objects are readable. Delete it
after the second upload: `rwal verify` names its key, and fails until then. `rwal restore` fails for an unreadable object that it needs.
Wait until that object is readable, or put it back from a backup of the store. Deleting the only copy of a data object is irreversible: it
loses that object's commits, addresses and node removals, and a restore cannot reach later commits unless a snapshot follows the object.

To move to another store, copy all objects to it, change `archive_url`, restart the nodes one at a time, and copy the
objects that were added meanwhile. The copy includes the log's marker, so `rwal archive init` is only for a store that gets no copy.

## Etcd: checks

Each node polls etcd once a second for all its logs, and reads the records that have changed. Every 3 s the poll is a transaction whose condition is never true. etcd
replicates it and checks its quota and the node's write permission, but its revision and its history do not grow.
A check lasts at most 3 s, and tries each silent endpoint about once in that time. An epoch change tries the next endpoint after 50 ms.

While a check fails, a working primary and standby keep committing, `can_fail_over` is false, and `rwal status` lists one of these problems. A problem
clears by itself after the repair.

| Problem kind | Cause | Remedy |
|---|---|---|
| `etcd_unavailable` | No majority of etcd answers this node. | Restore the members or the network. |
| `etcd_full` | etcd has exceeded its quota. | Run `etcdctl compact`, `etcdctl defrag` and `etcdctl alarm disarm`. |
| `etcd_denied` | etcd rejects the node's credentials. | Set up authentication. |
| `etcd_record_lost` | The key does not exist. | Rebuild the record. |
| `etcd_record_stale` | etcd was restored from a backup that lacks an epoch change. | Rebuild the record. |
| `etcd_record_foreign` | The key holds another `log_id`. | Correct `etcd.endpoints` or `log_name`, or rebuild the record. |
| `etcd_record_invalid` | The key holds no valid record. | Delete the key, and rebuild the record. |

If two consecutive checks take 500 ms or more, status has the problem `etcd_slow`. A failover still works, but waits for two such requests.

With several endpoints, TLS or a password, each node also sends one request per second to the endpoints in turn. After two consecutive failures
of one, status has the problem `etcd_endpoint_failing`. `can_fail_over` is then false if one more failure would leave no majority of the endpoints.
An endpoint of another etcd cluster counts as failing.

From 30 days before the certificate of a member
expires, status has the problem `certificate_expiring` and the alert `RwalCertificateExpiring` fires. The metric is
`rwal_certificate_expiry_timestamp_seconds{certificate="etcd member URL"}`. Nodes notice a renewal within a minute. They cannot see a separate `--peer-cert-file`.

Running members stop only if the record says that `rwal recover` or `rwal restore` has superseded their log.
A later active epoch in the record fences them.

## Etcd: endpoints of different clusters

A member that is restored alone from a backup, or restarted alone without its data, forms a cluster of its own. Each node and command
therefore uses only the cluster whose `cluster_id` a majority of `etcd.endpoints` have reported. A process remembers the last report of each
endpoint, so only its first request needs that majority. The record counts as absent only if a majority of the endpoints say so.

| Case | Result |
|---|---|
| One of three endpoints belongs to another cluster | Its answers are ignored. Add that member again. |
| The whole cluster is restored | Nodes use it once a majority of its endpoints answer, without a restart. |
| Fewer than half of the endpoints answer as one cluster, as after a restore or `--force-new-cluster` as a single member | etcd counts as unavailable. Add the other members, or correct `etcd.endpoints`. Restart no node for that. |
| Exactly half answer as one cluster | A process that has no cluster yet uses it, unless another has the key too. It waits up to 1 s for silent endpoints. |

A member keeps its `cluster_id` if it is started with `--force-new-cluster`, or if it was once the only member and is restored with its first settings.
With several endpoints, a process therefore reads `/v3/cluster/member/list` after each new connection and each election, and counts a cluster of one member as another
cluster. An endpoint that denies the list counts as failing. A process cannot recognize such a member once further members have joined it. Stop all other members before you force a new cluster.
The last member of a cluster of two, both in `etcd.endpoints`, counts as the same cluster.

## Security: handshakes after a failover

Each writer connection needs a new handshake with the next primary, which an idle one starts at its next commit. A node runs handshakes on half of its cores. It finishes
started ones first, and serves new ones in turn by source address. Every second turn belongs to the other nodes and to the last 16
addresses that opened a named writer. A client thread runs at most 24 handshakes for writers and readers with each node at a time.
While more wait, it runs them on further threads, up to half of its cores.

The key exchange can be most of a handshake's CPU time. A client uses the first of the `Groups` in its OpenSSL policy. In OpenSSL 3.0,
P-384 takes 2 ms on each side, and X25519, the default, under 0.1 ms.

## Security: writer owners

Opening a writer name fences its holder, and gives access to its consumers. The first `write` certificate that opens a name
becomes its owner. An engine's name is such a writer name, so give all its instances certificates with one name. An `admin` may open any name,
and owns only an engine that it was the first to run. Other certificates get `permission_denied`, with these exceptions:

| The name | Other `write` certificates that may open it |
|---|---|
| Has a list in `writer_certificates` | Those in the list. The list also applies to the owner, and to requests for the lease. |
| Was opened by `EngineHost` or `LeasedWriter` under release 0.4 or earlier | Those of other instances of `EngineHost` or `LeasedWriter` |
| Was created by a client of release 0.3 or earlier, or while the log had such a node that did not store its owner | All, until the previous row applies |

List the certificate names if the instances of an application have one each, or to restrict an engine of release 0.4.
Restart the nodes in turn after a change.

`rwal writer remove --writer NAME` fences the holder and clears the owner. A restore or a forced recovery keeps the owner.
A renewed certificate with the same name keeps its writer names.
If a renewal changes the name, a running client keeps the writers that it has open, and the new name becomes their owner when they reconnect.
For an engine with several instances, list both names until all are renewed.

## Security: revoke a certificate

Set `deny_list_file = "denied.txt"` in `cluster.toml`, and create that file on each node and client machine, empty at first.
A node does not start without it, and a client does not connect. Each line revokes certificates, and `#` starts a comment.

| Line | Revokes |
|---|---|
| `serial=5E1F03A29BE47710` | One certificate, by its hexadecimal or decimal serial number of more than 32 bits. `rwal client list --json` shows the serial numbers in use. |
| `serial=1000 notAfter=2028-01-09 18:00:00Z` | The certificate with this serial number and expiry time. Two authorities can issue the same number of up to 32 bits, so use this form for it, in hexadecimal. |
| `serial=1000` | That short number of every authority. See below. |
| `name=old-engine` | Every certificate with this `CN` |
| `name="Old engine, EU"` | The same. Quotes are required for characters other than ASCII letters, digits and `-_.:@/`. Letter case matters. |

A node reads the file every second. It then closes the connections of revoked clients and nodes, and rejects new ones.
If the file becomes invalid, the previous list stays in use and `rwal status` names the line.

A client reads the file twice a second, and exchanges nothing with a revoked node. While a line is invalid, it applies the previous
entries and the valid lines, and `rwal` prints a warning.

A running process drops a removed entry only after the file's entries have been unchanged for 10 s, and never while the file has 0 bytes.
To remove the last entry, leave a comment. Replace the file by a rename: a process that starts during a rewrite in place, or a rewrite
that pauses for 10 s, uses the incomplete list.

A serial number of up to 32 bits without `notAfter` can match a certificate of another authority:

| Process | Treats such a line as |
|---|---|
| A starting node, a node that has trusted only one authority since its start, and the wallet's server | Valid |
| A node that has trusted several authorities since its start | Invalid if it is new. An earlier one still applies, and status has the problem `deny_list_ambiguous`. |
| A client | No entry. `rwal` prints a warning. |

The deny list covers an engine's own connections only if the engine applies it, so install the file on its machines too.
`rwal-wallet serve` applies it with `create_deny_list_loader` from `rwal/revocation.h`.

`rwal node remove` also ends the rights of that node's certificate, as a peer and as a client, until `rwal node add`
readmits it. A restore under the same `log_name` keeps every archived removal, also one after its restore point.
`rwal recover` keeps the removals that etcd or the archive has, except that of the node on which it runs. If that node's own directory
holds its removal, it passes its log to two other nodes and stays removed. Both commands warn if a lost or damaged object may hold a
removal, and `rwal recover` also does for an unreadable or cold one. After that warning, check the nodes and repeat a missing `rwal node remove`.

## Operations: host names

Node addresses and etcd endpoints can be host names. A process keeps the last addresses of each name, and refreshes them in
the background, so a failover does not wait for a nameserver.

| Case | Result |
|---|---|
| All nameservers are silent | Running nodes and clients use the last addresses. New processes cannot connect. |
| The first nameserver is silent | A new process queries the next one after 100 ms. A starting node waits 1 s for each name on which it listens. |
| The lookup of one name is slow | It delays no other name. |
| A name has several addresses | They are tried in turn, first the one that last accepted a connection. |
| A name gets a new address | Connection attempts repeat the lookup, at most once a second, and then use the new address. |
| A node's own name resolves to `127.0.1.1`, as in Debian's `/etc/hosts` | The node listens on all IPv4 interfaces. `listen_address` selects one. |

## Operations: full file system

A node writes the log only into files that it has prewritten. If the file system fills before all of `log_budget` is prewritten, the
node continues with a smaller log, and `rwal status` reports `the file system is full`. A spare with space replaces such a member.
Otherwise commits are refused with `log_full` when the smaller log is full; restarts and checkpoints still work, and so does a
failover if the spare can hold the log. Free some space, and the log grows again without a restart.

| Case | Result |
|---|---|
| The node's snapshot of the log's metadata exceeds 10 MiB, which takes thousands of epochs without recycling | The node's flushes wait for space, as on a stalled disk. |
| A damaged segment | Its repair is retried until a new segment fits. |
| Room for only one segment beside 21 MiB of metadata | Commits are refused with `log_full` until space is freed. |
| Less than 21 MiB for an empty data directory | The node does not start. |
| A flush gets ENOSPC on a copy-on-write file system, or a deleted metadata file cannot be restored | The process ends, as after any failed write, and no confirmed commit is lost. Free some space before the restart. |

## Operations: recover

The log waits for an operator if the only surviving member has restarted, if both members are lost, or if a node finds that
another log contradicts its own. First try to bring the missing member back with its disk, which loses nothing. If only etcd's record is
lost or stale, rebuild it, which loses nothing either. A log from `rwal log create` has
its own steps. For the initial log:

1. Stop all nodes, and copy their data directories.
2. Run `rwal inspect DIRECTORY` and `rwal verify DIRECTORY` on each. Choose the intact log with the highest `last_epoch`, and
   of those the highest `last_batch_index`.
3. On that node, as the owner of its data directory, run `rwal recover --config cluster.toml --node n1`. It prints what may
   be lost and changes nothing.
4. Repeat the command with the printed `--accept-loss-after=LSN`. If it is interrupted, repeat from step 3.
5. Move the other nodes' data directories away, and start all nodes.

Through `LSN`, the recovered log equals the old one. Later lsns will be reused, so the log gets a new `log_id`. Old data
directories, connected clients, and positions after `LSN` from the old log fail with `log_mismatch`.

| Finding | Result |
|---|---|
| The node's last commits were replaced by a later epoch, as on a partitioned primary | They were never confirmed, and are discarded. |
| No later batch, later epoch or archived object shows whether the node's last commits were confirmed or replaced | They are listed as `unverified`, and the command requires your choice. Pass `--keep-unverified` if the node's epoch was the last: step 2 covered every directory, or etcd names that epoch and is not from a backup. Otherwise pass `--discard-unverified`. |
| The log has archived history, but `archive_url` is not set | The command fails, because the new log could never read that history. `--abandon-archive` gives it up, and turns the override on so that checkpoints release the log. End the override after adding a new archive. |
| A damaged segment that is archived or, without an archive, that every consumer has passed | The log is trimmed through it. The command first reads the archived copy of that range, and uploads a damaged object again. It fails if it would remove the only intact copy of a batch. |
| etcd or the archive has a node removal that the directory lacks | The node stays removed. The command fails if that leaves no configured node in another rack. The node on which it runs is exempt, and without TLS so is each configured node. |
| Any other damaged segment | The log ends before it. |
| A damaged tail, or a snapshot beyond the log's end | The log ends at its last intact flush. No consumer stays beyond that. |

## Operations: the old log ends

`rwal recover` and `rwal restore` create a new log that reuses lsns of the old one, so the old one must confirm nothing more. Both
commands first connect to the old nodes, at the addresses that etcd and the log have recorded.

| The node | Result |
|---|---|
| Refuses the connection, has the role `stopped`, or serves another log | The command continues. |
| Runs | The command fails. |
| Is silent or rejects the certificate, and is the only such spare | The command continues. |
| Is silent or rejects the certificate otherwise | The command fails unless `--assume-stopped NODE` names it. A paused or partitioned node is silent too, so power its machine off first. |
| Is the primary or the standby, and only release 0.1 has run the log, so no address is recorded | The command fails unless `--assume-stopped NODE` names it. |

The command then marks the old log as *superseded*:

| Location of the mark | Effect |
|---|---|
| The old record, if the configured etcd has it | Old nodes do not start. Running ones stop within 2 s of reaching etcd. |
| The archive | Running nodes report a problem. A starting node takes the role `stopped`, unless it can join a primary or a standby that has kept running. |

It then probes the old nodes again, and fails if one has started meanwhile. Stop that node and repeat the command, or keep the old log with
`rwal reinstate`.

Unless it joins such a member, or a restarted one that has read the archive, a node does not start before it has read the archive. It has the role `starting` and the problem
`start_requires_archive` until then. If the log was not restored, `allow_start_without_archive = true` lets it start during an outage of the
archive. Remove the setting afterwards. A node that has started without reading the archive stops if it then finds the mark.

A second restore of the same log ends the first restored log in the same way.

To undo a mistaken restore, stop the restored nodes and run `rwal reinstate --config cluster.toml` with the old configuration. It ends the
restored log, and cancels both marks of the old one. Then restart the old nodes. The two logs share the commits through the restore point, so
from now on a higher lsn needs its `log_id`.

## Time: wrong clocks

Nodes compare their clocks in each heartbeat, and follow a step within 50 ms. The clocks of the reachable nodes have a
*majority* if more than half of them are within 0.5 s of their median. A batch gets the time of the primary's clock if
that is in the majority, and otherwise the median. It never gets an earlier time than the previous batch.

| Condition | Time of new commits | Problem in `rwal status` | Uncertain |
|---|---|---|---|
| One clock of three or more is wrong, on any node. | Within 1 s of the true time | `clock_skew`, above 1 s | No |
| The clocks have no majority, such as two that differ. | The median of the clocks and the last agreed time, which keeps advancing | `clock_skew`, above 1 s | Yes |
| The clocks have had no majority since the primary's process started. | The median, or the earlier of two clocks | `clock_skew`, above 1 s | Yes |
| The last batch is over 1 s ahead of the majority. | Constant | `log_time_ahead` | Yes |

`rwal history` lists each uncertain period. It has the commits after the first entry's `after_lsn`, through that of the
second entry:

| Entry | Recorded with |
|---|---|
| `time uncertain: CAUSE` | The first batch that has an uncertain time |
| `time certain` | The next batch that has a certain time. After repeated periods, the primary first waits for up to a day. |

Nodes cannot detect that a majority of their clocks is ahead, so give them independent time sources.

## Disputes: expire old history

The command needs the `admin` role and permission to write and delete objects. It records the expiry in the log, waits until that
record is archived, prints a token that covers the record, and then deletes the objects. Keep that token with the
others. If the command is interrupted or fails with `outcome_unknown`, repeat it. `--dry-run` changes nothing.

| Subject | Rule |
|---|---|
| Cutoff | A time less than `min_archive_retention` ago, by default 30 days, is refused. The value is that of the running primary, not of the command's configuration file. Set it on every node. |
| Store | It must have the last archived object, so a previous store or a backup is refused. |
| Unit | A prefix of whole objects expires. It ends before the first object that has any time at or after the cutoff, even if earlier times follow a reset. A time that is still in the future counts as the time of the reset that corrected it. |
| Cold storage | Expiring objects may be cold. The objects that the search for the cutoff reads must be readable; the error names them. |
| Restore points | The object that holds a restore point is deleted once its commits after that point are also older than the expired history. |
| Versioned buckets | Every version of an expired object is deleted, and no delete marker is created. |
| Object Lock | The expiry ends before the first object under retention or a legal hold, which stays readable. The output names the lock. |
| Missing objects | An expiry accepts a reported loss if the last lost commit precedes the cutoff. Otherwise it ends before the lost range. |
| Consumers | No commit above a consumer's position expires. The output names the consumer that holds the history. |
| Restores | The command first stores a snapshot at the end of the expired history, so a restore to any later point keeps the metadata. It cannot if an object that it needs is lost or in cold storage; a restore before the next snapshot then prints `not restored: consumers`. |
| Readers | An expired lsn or time gives `trimmed`. |
| Tokens | Keep a token that covers the expiry. Without it, an earlier token reports the expired commits as a loss. |
| Replaced branches | The history that they share with the log expires too. To verify one, pass its `--log-id`, its token and the expiry's token. If the expiry has passed the fork, `verify` answers `trimmed`. |
| Commits of release 0.1 | They have no time, and expire together with the first later object. |

## Many-logs: where the replicas go

A log gets one replica in each of three racks, on the nodes that have the fewest. Primaries and standbys are spread evenly.
From twelve nodes on, the nodes form groups of about six, and a log stays within one group. Each node then exchanges commits with only four others.

## Many-logs: how a replica moves

One node, the first by name that reaches a quorum, is the *controller*. It restores redundancy first, then drains, then balances, with at most
16 moves to each node at a time, two of them of busy logs. Commits and failovers never wait for it. `rwal cluster status` shows the moves in progress.

1. The target node gets a fourth replica, and copies the log.
2. Once that replica is synchronized, the catalog drops the old one, which hands its role over.
3. The old node deletes its data if the log's record does not name it, no epoch change is in progress, and both members have its commits. It checks
   that again after it has stopped the replica. Otherwise it keeps the data, and reports `replica_not_removed`.

## Many-logs: the archive

All logs share `archive_url`, and each has its own objects under its `log_id`. `rwal read --archive`, `rwal verify` and `rwal archive digest` take `--log`.
A log with commits stores one object every 5 s, or one for each 16 MiB, at its own time within that period. A node holds at most 256 MiB of objects in memory for them.
