# load-4: on a full link, a process gains bandwidth with more connections (open)

**Found by.** A model tester of overload.

**How it showed.** Two processes each offered 12 MB/s to a primary with a link of 10 MB/s. The one with eight connections had 107,370 commits
confirmed, and the one with one had 37,637. The others were refused explicitly, or timed out as unknown.

**Cause.** The backlog is in the network, so the primary's intake is empty and its shares do not apply. TCP divides the link by connection.

**Attempt.** The primary divided one window among the writers of each process, also with an empty intake. One run each:

| Window of a process | Confirmed with one connection | Confirmed with eight |
|---|---|---|
| Four admission windows, as for one writer today | 49,426 | 99,355 |
| 1 MiB | 90,673 | 66,894 |
| 256 KiB | 74,097 | 84,776 |

Only a window near the size of the link's queue, here 0.6 MB, equalizes the processes. The primary knows neither that size nor whether the link is
full. A fixed 1 MiB limits every process to 15 MB/s at a commit latency of 70 ms, which is half of the normal load. The division would also leave
the busiest of 64 writers 16 KiB. That is worse than the bug, so the change was dropped. A fix needs congestion control across connections.

Turns between the connections of a process equalized readers in [known-41](known-41.md). They were not tried for writers, where each turn would add a
round trip to a commit's latency.

**Test.** `load-connections-gain-link-share` in `tests/reproductions` still shows it.
