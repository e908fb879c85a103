# Times from a majority of clocks, and searches across runs

## Problem

Release 0.2 gave a batch the earlier of the primary's clock and the standby's plus 1 s. A slow standby therefore froze all
times, and the log kept no record of it. commit-times.md had rejected a median because "a time that is behind corrects
itself". That was wrong: the clock recovers, but the commits keep their times.

A search used only the last run that starts at or before the time, on the assumption that a reset is always right. After a
reset to wrong clocks, a read of today's commits printed nothing and exited with 0.

## The clock

| Option | Result |
|---|---|
| Always the median | A right primary would get a peer's time, less a heartbeat's delay. |
| The primary's clock if it is within 1 s of the median | The error can be 1 s plus that delay. |
| The primary's clock if it is within 0.5 s of the median, else the median | Chosen. It is exact if the primary and one peer are right. |
| A tie of two clocks: the earlier one | Freezes times when a node is down and another one is slow. Kept only for a process that has never seen a majority. |
| A tie: the last heartbeat of the unreachable node votes | Does not help two nodes, and an old reading follows the drift of the local clock, which makes a false majority. |
| A tie: the last agreed time votes, advanced by the monotonic clock | Chosen, and recorded as uncertain. Every role keeps that time, so it survives a failover. |

0.2 estimated a peer's clock from the arrival of its last heartbeat. After a pause of the primary, all heartbeats are late,
and two right peers would outvote a right primary. The estimate now uses the offset between the monotonic clocks. The
heartbeats of the two directions bound that offset, and it changes only when it leaves the bounds. The wire format is unchanged.

## The record of an uncertain period

A new record type would need format 3, a table in the snapshot and a field in the history response. A request record with
token 0 needs none of them, and 0.2 keeps and lists it. Its description is therefore part of the format. The record is in the
batch that it describes, so a failover cannot separate them. The history keeps 2,048 changes; the delay before the end of a
period doubles, so that an unstable clock does not displace the others.

## The search

| Rule for `rwal read` | Result |
|---|---|
| From the first match through the last one | After a reset by six years, a read of one old minute prints six years. |
| Fail if several runs overlap | Every read by time would fail after one batch dated 2090. |
| One search for each overlapping run | Chosen. The primary's status has the table of runs. |

A library reader has no gaps, so it starts at the first match. A restore needs a prefix, so it fails if the time does not
partition the commits. The price is that a run which reached a future time overlaps every range until that time. If its
history is discarded, these searches report `trimmed`.

## Other cases of the same kind

| Case | 0.2, by its source | Now |
|---|---|---|
| The primary's clock is slow | Times freeze | The median |
| All clocks step back, without a reset | Times freeze, without a record | They freeze, in a recorded period |
| The spare is down, and one member's clock steps back | Times freeze | Right times, in a recorded period |
| Most clocks are ahead | Future times | The same: no node can detect it |
| `--to-time` across a reset | Prints commits after that time | Only those in the range |
| `restore --to-time` in two runs | Uses the last run | Fails and names the runs |
| A client of 0.2 searches a log with several runs | Omits a run | Refused, because its `--to-time` would end within the first run |
| More than 256 runs, the limit of an object's header | Blames release 0.1 for the earlier ones | They come from the archived snapshot |
| A header lists a run that no batch starts | Omits commits | `corruption` |
| A header omits a run | Omits commits | `corruption` if it also lists several and the snapshot ends in the omitted one; otherwise only a token detects it |
