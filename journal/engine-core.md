# The engine host as a state machine

In 0.2 the active instance skipped every commit between its own, while followers selected commits by prefix. A commit call on a follower
waited for the takeover. Both gave wrong balances. The decisions were spread over five classes with atomics, so no simulator could run them.

`HostCore` now returns one step at a time (read, deliver, take over, reset), and `HostDriver` executes it without the mutex.

| Question | Options | Choice |
|---|---|---|
| How the active instance learns of other writers' commits | Always read its own stream back; reset the writer after each gap, as 0.2 did without a prefix; read only the gaps | Read the gaps, from the primary, with a reader that stays open. A lone writer reads nothing. Beside a steady second writer the instance receives its whole stream back. |
| An idle active instance | A tail reader; polling | It asks for the log's end every 50 ms |
| Which thread applies | A thread of the host; the engine's own threads | The engine's own, because programs that follow 0.2's tutorial read their state without a lock |
| A pipelined engine meets another writer's commit with its prefix | Apply it late; report the later commits as unknown, and replay | Replay, since the order in memory must equal the log's. Each such commit costs a reset. |
| The most current follower | The primary ranks the followers by position (938bf18, removed in 7d3f722); a follower competes only after it has applied the end that it fetched after the lease ended | The second. It costs one round trip, and works with a primary of 0.2. |
| A follower's prefix is shorter than the active instance's | Stop; select by the recorded prefix | Select by the recorded prefix, so the states are equal |
| A commit in flight during a restore under another name | Detect the other name; bound the wait | A restore at other addresses looks like an outage, so only a bound covers the whole kind. The host ends after ten timeouts, because the caller's locks no longer cover the commit. |
| The lease | Flags that the calls set; a thread that observes counters | The thread. With flags, a loop that waited behind a deadlocked `apply_commit` renewed forever. |

Costs, not measured: a pipelined commit now takes one allocation and three uses of a mutex, and a follower makes one request for each read.
